# Replicas that were cut off as a race was added ranked its finishers in any order

**Found by** reading, as what [an earlier fix](dark_region_reorders_finishers_of_new_race.md) left.

**Symptom.** `schema apply` succeeded. A new session then finished keys at replicas that had not learnt of the race, and their tokens ordered nothing.

**Cause.** The command succeeded once the change was final, and the earlier rules protect only a session whose token has the new catalog version. The known issue
named clusters with spanning members. The model `new_race` needs none: any two failure groups that lack the decision suffice, such as a minority that was cut off long before.

**Fix (version 6).** The catalog records a race on an existing ordinary keyspace as unconfirmed. The first member runs a barrier, and then proposes `ConfirmRaces`. Until then, a `schema apply` that
defines the race replies `UNKNOWN`, and names the missing members. A spanning keyspace needs no barrier. Only admitted origins log its updates, and each of those has the proposal, so it
defers them until the decision.

| Rejected option | Reason |
|---|---|
| Every origin defers updates while it has the proposal | A proposal during a partition would stop the keyspace until the heal, and a minority lacks even the proposal. |
| The request waits for the members, without a record in the catalog | A repeated request cannot tell a new race from an old one, so no schema with a race could be applied during an outage. |
| The barrier omits one failure group, which cannot commit alone | The model has a counterexample with one lost disk, for ordinary regions and for the spanning one. That was the first design for the latter. |

**Cost.** While any member is down, the command does not succeed, although the race works at the others. Other schema changes do not wait.

**Tests.** `race_on_an_ordinary_keyspace_is_confirmed_only_once_a_site_that_was_cut_off_at_its_decision_has_it` and
`two_cut_sites_with_only_the_proposal_of_a_race_acknowledge_no_update_of_its_spanning_keyspace`, each with a mutation. Two tests that add a race beside a cut-off pair now expect `UNKNOWN` for that step.
An independent tester (a model) checked both changes.
