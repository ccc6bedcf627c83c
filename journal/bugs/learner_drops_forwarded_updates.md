# A learner forwarded more than its peer queue held, and dropped wins

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** Without any fault, large batches of statistics at a learner made some of its wins and batches end as `UNKNOWN`.

**Cause.** The learner admitted 32 MiB of updates and forwarded them at once. The queue of the connection holds 8 MiB and drops the rest, and nothing
repeats a forward.

**Fix.** Each target has a window of 6 MiB, of which the last MiB is for requests of up to 64 KiB. Other requests wait, and get `OVERLOADED` after 1
s. A reply frees all earlier requests too. A window of unanswered bytes would instead fill with late updates, which wait at the target for seconds.

**Cost.** A replica forwards at most 5 MiB of large requests to one target in the time of a reply.

**Tests.** `learner_drops_forwarded_updates`, `small_request_passes_waiting_batches_and_its_reply_frees_the_window`.
