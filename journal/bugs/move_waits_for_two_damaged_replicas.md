# A move waited while two replicas had damaged cold files

**Found** in the review that led to [the fix of the digest](digest_waits_for_damaged_cold_block.md).

**Symptom.** The first member and another had a damaged block of the source. The move never ended, and the keyspace refused updates until
`schema cancel-move`.

**Cause.** Only the first member copied. It repairs itself only while no other replica of its region is damaged.

**Fix.** If the copy has not advanced for 3 s, and the first member is reachable but reports no two copies, an undamaged member of its region copies too.
The end of the move deletes the damaged files, which ends the alarm of a replica, and so lets the other repair itself.

**Several regions.** A reading suggested that the move still waits there, for the checkpoints of two failure groups of that region. It does not:
`CheckpointBarrier` counts the checkpoint of a damaged replica too, which has the whole destination. The test for two regions passed without a change.

**Cost.** A first member that stalls for another reason can cause a second copy, which changes no value.

**Tests.** `schema/move_waits_for_two_damaged_replicas`, `move_finishes_although_the_first_member_and_another_have_damaged_files`, and
`move_in_two_regions_finishes_although_the_first_member_and_another_have_damaged_files`.
