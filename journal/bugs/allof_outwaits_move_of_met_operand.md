# A waiting `ALLOF` missed the retirement of a met operand

**Symptom.** It got `RETIRED` only at the end of its `WAIT`, while a new request got that at once. An `ANYOF` with an operand that reads `NEVER` had the same fault.

**Cause.** Only undecided operands have watches, but a retirement turns a decided one into an error.

**Fix.** Each pending combination also has one shared watch, which every retirement triggers. The requests of one watch are woken in rotation with those of others, so they delay no answer.

| Other option | Why not |
|---|---|
| Watch the decided operands | Each update of a hot key would wake the request for nothing. |
| Let a decided operand watch its keyspace | It was built, and the script held, but each change in that keyspace then looked up a watch. |
| Wake every query at each catalog change | A million waiting thresholds would queue before the ones that are decided. |

**Not reproduced.** A missed wake-up on 120 cold keys, at a seal, or at the destination of a move.

**Tests.** `schema/allof_outwaits_move_of_met_operand`.
