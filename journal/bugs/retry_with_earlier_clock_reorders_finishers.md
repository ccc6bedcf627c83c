# Finishers that were retried at an origin whose clock is behind ranked after a later one

**Found by** the project, as the limit of [an earlier fix](retried_finisher_keeps_unconfirmed_rank.md).

**Symptom.** A request had the retries of two finishers, and then a new one. All three were acknowledged, and the third ranked first.

**Cause.** The first attempt had left provisional claims. The second origin had not seen them, and its group had an earlier timestamp. An acknowledgement waits only for
earlier groups, and a wait would not help: the third claim is already the lowest.

**Fix.** An origin does not acknowledge a ranked repetition whose key has an unconfirmed claim of a later group. It replies `UNKNOWN`, so the acknowledged finishers of the request are
in order, and the key ranks by a later attempt, like every finisher that fails.

**Rejected.** Lowering the first attempt's claim below the second group would keep its position. But any repeated update of the key could then take that claim out of a
request that is still in progress, whose confirmation would put its later finishers first.

**Why an owner cannot keep the rank.** Limiting that to a repetition of the same dot does not help. The owner of bob sees two attempts, of which the
second has the earlier group, and no request says which attempt it is.

- If the second is the retry, the owner must lower bob's claim, or cy ranks first.
- If it is the first attempt, which the network has delayed, the owner must not. The retry of ada and bob is then acknowledged, the first attempt's
  part for ada may be lost, and bob would rank before ada.

Its input is the same in both runs. `UNKNOWN` is right in both, and G4 holds for the acknowledged finishers. Raising cy's claim instead would take back
a claim that another origin may already have seen as the lowest. What remains is a round trip to every owner before each divided request, to reserve a
group above all earlier ones. That is a new protocol step, and was not built.

**Cost.** The retried keys still rank after the new one, but their client is told. A repeated update can get `UNKNOWN` while a concurrent request finishes its key.

**Test.** `retry_at_an_origin_whose_clock_is_behind_acknowledges_no_finisher_out_of_order` in the simulator, with the mutation `repetition_ignores_later_rank`. It needs a clock
that jumps ahead within a network delay, and has no script on real processes.
`finishers_that_are_retried_at_an_origin_whose_clock_is_behind_keep_their_ranks` shows the limit, and is expected to fail.
