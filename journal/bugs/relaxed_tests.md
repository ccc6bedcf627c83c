# K58: tests that were relaxed after they had failed

**Found by** a review of the history.

| Test | Relaxed by | Now |
|---|---|---|
| `imports_baseline_without_showing_paid_prizes_to_any_payer` tried four imports for one state delta | 868c3c9 | Restored: the first import must arrive as a delta. |
| `replay_refuses_no_update_and_seals_before_it_joins_the_bulk_sections` gave seals 1 s of virtual time | 9621794 | **Open.** The restored 250 ms held at `76df8de`, and failed after later fixes. Seeds 0 to 5 then gave 270, 170, 322, 151, 276 and 391 ms. The cause is not isolated. The test has 1 s again, and `seals_take_under_250_ms_in_the_second_after_a_heal` is expected to fail. |
| `seals_and_acknowledgements_do_not_wait_for_bulk_sections` did not check `is_ready` | b9ec0f4 | Replaced. Its ten successive requests made the queue grow, and a replica then rightly reports that it does not keep up. The test now requires readiness after a burst, none during growth, and readiness again afterwards, with the same limit on seals. |

The changes to tests up to 0.2.0 were searched for a changed number in an assertion or a timeout, for a changed assertion in a commit of up to
45 lines, and for words such as "retry" in their messages. These were found, and stay:

| Commit | Change | Why it stays |
|---|---|---|
| 11b4558 | A test of reordered shares repeats its partition up to 12 times, until it has had six state deltas. | It required three in six before. A fetch may rightly overtake a delta, and every partition is checked. |
| d782fb9 | `unbounded_log` lets a process keep the bytes that it has replayed. | A log is truncated by whole segments. The bound on growth is the same. |
| 7f54b0e | Timed schedules use the default limits. | The time in which seals resume is promised for those. |
| 74637c0 | Schedules draw a failure timeout of 0.8 to 1.3 s instead of 0.7 to 1.2 s. | Both ranges contain the default. |
| f4448c0 | The load example repeats a refused seal probe at another replica. | A client does so, and the time counts from the first attempt. |
| 3df35a0 | A payload of 100 records may have 421 bytes instead of 419. | The first record has a dot and a prefix. |
