# A failed voter loses ties

## Problem

A restarted replica may have an old disk, so it votes on truncation only after it has caught up with a majority of its peers. In a region
of six with one failure group down, its three peers have exactly half of the votes. Release 0.3.0 moved the tie-breaker to a running
voter. That left [one voter](bugs/first_voter_crash_with_group_down_fills_log.md) whose crash stopped truncation, and its guard against
alternation [misfired](bugs/added_replica_returns_tie_breaker_to_failed_group.md) after a member change.

## Options

| Option | Restarts that recover, of 4 | Further outages that leave a majority, of 4 | Verdict |
|---|---|---|---|
| A running voter wins ties | 3 | 3 | The bug |
| Move that role after its holder has crashed | 3 | 3 | The move needs a majority under the old rule. The failed group and the crashed process may have been one. |
| Let a replica with an intact log vote | 4 | 3 | Unsafe with a disk that was rolled back |
| No side wins a tie, and half of the votes suffice to catch up | 4 | 0 | Trades one hang for another |
| **A voter of the failed group loses ties** | 4 | 4 | Chosen |

The first guess was that the [proof for a region of three](bugs/restart_with_replica_down_fills_log.md) covers this case. It covers only the second
row: the rule can change before the crash, while four voters run.

## Design

Of two complementary halves, exactly one lacks the tie loser, so majorities still intersect. A new loser takes an ordinary voter change, with
its handover. `new_tie_loser_makes_no_second_majority` checks that in the storage model, with a disk loss. Three mutations remove its parts.

A voter counts as failed only if every reachable voter reports it as unreachable. A cut between two groups therefore changes nothing
(0 catalog versions in 20 s), and the coordinator keeps no record of who had the role.

The first version chose a loser only from a group that had failed whole. A tester (a model) then showed the same hang with two failed voters of
different groups (`availability/crash_with_two_voters_down_fills_log`). Choosing any voter that has failed for 1 s fixes that, but then a routine
restart in a region of four or five costs two catalog changes, which delay those of an operator. A single failed voter of a larger group
therefore becomes the loser only after 10 s.

## Cost

Each such failure in a region with possible ties takes two catalog changes, unless a failed voter is the loser already. Before, only that of
the first voter's group did. A restart before the change has finished, or while no catalog change can become final, relies on a [pledge](bugs/restart_with_group_down_in_region_cut_fills_log.md).
