# Gapless writer gets expired (open)

**Found by** an independent tester (a model).

**Symptom.** A writer that skips no number gets `EXPIRED` for recent retries, if it also uses a keyspace with another home region.

**Cause.** the home region records its increments under an alias of the writer. Each table therefore sees every number of the
other one as a gap, and `DotWindow` forgets all but 4,096 runs.

**Fix.** None has been tried.

**Tests.** `promise/gapless_writer_gets_expired`, which is expected to fail.
