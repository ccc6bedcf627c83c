# One member ships whole key (open)

**Found by** an independent tester (a model).

**Symptom.** One new member makes a state delta ship a whole large set to the other region.

**Cause.** only keys have a change epoch, so `put_cell` (crates/store/src/scan/snapshot.rs) encodes every member.

**Fix.** None has been tried.

**Tests.** `promise/one_member_ships_whole_key`, which is expected to fail.
