# Making a simulated schedule cheap and sharp

**Problem.** A million schedules must fit in well under an hour of a shared machine, and each must run the production
code. With the default ticks, three replicas exchange about 19,000 messages in five seconds, nearly all heartbeats.

## Cost

CPU time for each schedule, on a machine that was oversubscribed two to three times, so the figures are rough.

| Change | Mean |
|---|---|
| First version: ticks of 12 to 250 ms, timers of 50 to 120 ms | 34 ms, 6,500 turns |
| A minimum tick that grows with the cluster, slower probes, shorter rounds | 27 ms, 4,600 turns |
| The same code on seeds 0 to 599, which the next two rows use too | 21 ms |
| Fat LTO, one codegen unit, `target-cpu=native` | 13 ms |
| Profile-guided optimization as well | 10 ms |

The profile was flat: 9% in the allocator, 4% in the event queue, and no function of the replica above 1%. The mean was
twice the median, because of the few schedules with five regions or default ticks. I kept those, and they paid: the
fetch to a failed origin appeared only with four regions.

## Choices

- **An observer inside the replica, or its outputs.** The replica first had a callback for every applied entry. The log
  records and the stream table turned out to be enough, and they also cover positions that a state delta adopts, which
  the callback never saw. I removed it.
- **Record attempts, not calls.** Each retry and hedge is its own record in the history. The checker then decides from
  dots and event IDs what may have counted, and the simulated client needs no logic that could hide a bug.
- **White-box checks are the sharp ones.** `monotonic_reads` found the issuer bug once in 85,000 schedules. One line that
  checks the same rule at its source finds it in the third.
- **Liveness checks found most bugs.** Twenty of the 27 protocol bugs in [bugs.md](bugs.md) are stalls or leaks. The rules for closing and
  sealing had been model-checked, and no schedule broke them. The bugs were in what the model leaves out: repair,
  truncation, retirement, forced closes and tokens.

## Wrong guesses

- My first mutation for "validate and assign the watermark in one step" applied entries between the two, in the same
  batch. It survived 6,000 schedules, and it is in fact harmless: a replica that sees the batch's watermark sees its
  updates too. The rule matters only if a heartbeat can pass the validated update, which the final mutation allows.
- A mutation seemed to be caught by a seed that failed without it too. The script now replays the seed on the
  unmodified code.
- I expected replayed messages after a restart to expose the duplicate forward. A mutation that restores that bug
  survived 20,000 schedules: the target must fail between its commit and its reply, and every retry must be refused too.
  The mutation is not in the list, and that fix rests on reasoning.
