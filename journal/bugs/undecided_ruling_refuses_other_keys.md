# An undecided ruling gets an update of another key refused

**Found by** an independent tester (a model).

**Symptom.** In a region cut, a pipeline's `FEEDACK` after a decided ruling of a home keyspace was refused, if the pipeline also
had a ruling of a global round.

**Cause.** All rulings of a request shared one part, which waits until each is decided.

**Fix.** The rulings of each scope have their own part.

**Tests.** `queries/undecided_ruling_refuses_other_keys`.
