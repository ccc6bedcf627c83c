# A learner's timeout made a library dispute a closed round

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** During a region cut, a batch at a learner closed a round and then wrote another value to its last slot. The round ended in `CONFLICT`.

**Cause.** The origin committed the first fill and held the second for 3.5 s, counted from its own receipt. The learner counted the same 3.5 s from
an earlier time, and reported both fills as unknown before the reply came. The library then retried both on the other side of the cut.

**Fix.** A request has explicit deadlines, and every wait ends at them. From wire version 7 on, a forward carries the remaining time, less the round trip
and 200 ms. Before that, the receiver subtracts 350 ms for each hop. Backdating `received_at` instead would also have shortened the waits for admission
and for a writer's owner, and changed which requests are shed.

**Cost.** A forwarded update waits about 0.2 s less for each hop. Under wire version 6, the receiver does not know how long its sender had held the
request, so the sender of a delayed one can still time out first.

**Tests.** `ordering/learner_timeout_disputes_closed_round`, `each_receiver_replies_before_the_deadline_of_its_sender`.
