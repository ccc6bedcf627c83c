# A move waited while two replicas had damaged cold files (fixed for one region)

**Found** in the review that led to [the fix of the digest](digest_waits_for_damaged_cold_block.md).

**Symptom.** The first member and another had a damaged block of the source. The move never ended, and the keyspace refused updates until
`schema cancel-move`.

**Cause.** Only the first member copied. It repairs itself only while no other replica of its region is damaged.

**Fix.** If the copy has not advanced for 3 s, and the first member is reachable but reports no two copies, an undamaged member of its region copies too.
The end of the move deletes the damaged files, which ends the alarm of a replica, and so lets the other repair itself.

**What remains.** By reading, a cluster with several regions still waits if a region has fewer than two failure groups without damage. Its source is retired only
once those have checkpointed the copy, and the checkpoint of a damaged replica is no copy. Letting one of two damaged replicas discard its state
[lost data](cold_damage_discards_all_copies.md).

**Cost.** A first member that stalls for another reason can cause a second copy, which changes no value.

**Tests.** `schema/move_waits_for_two_damaged_replicas`, and `move_finishes_although_the_first_member_and_another_have_damaged_files`.
