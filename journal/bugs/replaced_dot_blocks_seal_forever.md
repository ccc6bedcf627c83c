# A connection refused a `SEAL` forever after `WRONGREGION`

**Found by** a tester (a model), in the fix of `seal_guard_expires`.

**Cause.** The client repeats such an increment under a new dot, so the old one never counted as settled.

**Fix.** Like `EXPIRED`, that error blocks one `SEAL`. A client that takes a new dot after another error still needs a new connection.

**Test.** `ordering/replaced_dot_blocks_seal_forever`.
