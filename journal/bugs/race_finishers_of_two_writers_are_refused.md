# Pipelined race finishers of two replicas' writers get `REFUSED`

**Found by** an independent tester (a model).

**Symptom.** One pipeline has 2,000 finishers of an open race, and alternates between the writers of two replicas. Over half get `REFUSED`
from a healthy region. 100 finishers all succeed.

**Cause.** The fix of [old_writer_loses_race_in_pipeline](old_writer_loses_race_in_pipeline.md) commits one run of finishers at a time, and
the rest keeps the deadline of its request. That fix stays, because without it the wrong keys win.

**No fix keeps every promise.** Take n finishers that alternate between two owners. Only its owner can log an increment, or it could
count twice. Any origin claims a key as soon as it has applied its finisher, so finisher i + 1 must not be committed before the claim of
finisher i. That makes 2n commits in sequence, and a request can have 65,536 finishers. Order, a reply within 5 s, and `OK` for all
therefore exclude each other. The right winners take precedence, and a refusal has no effect and keeps the order of the rest.

**Considered, and not built.** Submitting the rest as a new request replaces the refusals with replies after 5 s. Client libraries time out
then, and have an unknown outcome instead of a refusal. Revalidating less of the rest saves CPU, but no commit. The manual now names this
cause of `REFUSED`. A client library is not affected, since it sends each batch of a keyspace with one writer.

A later run got 1,748 `OK`, 251 `REFUSED` and one `UNKNOWN` in 7.07 s. The script sends two pipelines of 1,000, so that time covers two timeouts.

**Tests.** `races/race_finishers_of_two_writers_are_refused`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/race_finishers_of_two_writers_are_refused`. The finishers of several owners now share their commits, and get provisional claims.
