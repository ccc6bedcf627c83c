# `FINAL` replied `WRONGTYPE` during a requested seal

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** `find_final_cell` knew only of a decided `BeginSeal`, although updates are refused from the request on.

**Fix.** A requested seal counts as begun, for `RANK` too.

**Test.** `schema/requested_seal_gives_wrongtype`.
