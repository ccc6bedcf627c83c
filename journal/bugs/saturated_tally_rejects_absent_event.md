# `CONTAINS` got `ERR` for an event that a saturated tally had not counted

**Found by** the project itself, as what [an earlier fix](saturated_tally_forgets_counted_event.md) left.

**Cause.** An origin of release 0.4.0 acknowledges an event of a saturated tally without logging it. The absence of an event was therefore never
taken as a proof, even in a cluster where that release cannot start.

**Fix.** A cluster that was initialized by release 0.5.0 or later replies nil or `NEVER`. In an older one, such an operand no longer fails an
`ANYOF` or `ALLOF` that the other operands decide.

**What remains.** An older cluster still replies `ERR`. No replica has a record of an event that such an origin has dropped, and a tally does not
show when it saturated. Only the keyspaces that were created after the activation of wire version 7 could be exempted, and they are not. A replica that ran 0.4.0 when
the tally saturated has dropped all IDs, so it replies `ERR` even for an event that an upgraded replica still has.

**Why no fix exists for a tally that release 0.4.0 may have saturated.** That release replaces the events by `State::Capped`, which has only the total, and
`Tally::contains` then holds for every event, so an origin logs none. Take two histories. In both, event `a` saturates the tally. In only the first, a client then gets
`OK` for event `b`. Every log, checkpoint and backup is the same in both. `CONTAINS b` must not reply nil or `NEVER` after the first, and must not reply 1 after the second.
An error is the only reply that is right after both.

**Cost.** None.

**Tests.** `queries/saturated_tally_rejects_absent_event`, `tally_without_event_ids_answers_neither_yes_nor_never` and `unknown_event_of_a_saturated_tally_fails_only_a_condition_that_depends_on_it`.
