# Restored tests of member changes

A review of the history found four tests that had been loosened. None had been restored.

| Test | How it was loosened | Now | What it shows |
|---|---|---|---|
| The simulator's `Removal` round | It accepted a `logs_lost` that named the removed replica and a disk lost during the round (`e7d7efa9`, `d0165ccd`, `6d93e3c5`). | Any `logs_lost` fails it. The excuse is deleted, with its test `loss_between_the_checks_of_a_removal_is_accepted_if_two_members_record_it`. | It hid the false alarms that [fences](bugs/interrupted_removal_raises_logs_lost.md) now prevent. |
| `replica_finds_another_shard_after_all_its_seeds_are_replaced` | It repeated the removal after every `UNKNOWN` (`833b7475`). | It repeats it only while the voter change is unfinished, which may take two checkpoints. | No bug. |
| `logs_are_truncated_after_the_crash_of_any_voter_while_any_failure_group_is_down` | It was replaced by two stops 4 s apart, without the third group (`4ec0b297`). | Both tests exist. | No bug. |
| The simulator's wait before an outage | It also waited until added members had votes, with the product's own predicate (`4f8699a7`). | It waits only until removed members have none, with its own predicate. | It hid [a bug](bugs/group_loss_after_replacement_stops_feeds.md) that has been fixed since. |

Two tests of a commit between the checks of a removal now run under wire version 6, since a fence makes that commit impossible:
`repeated_removal_hides_no_loss_of_a_disk_that_it_has_yet_to_check` and `witness_that_was_cut_off_between_the_checks_of_a_removal_is_not_removed`.
`scripted/fences.rs` has the same faults under wire version 7.
