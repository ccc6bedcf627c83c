# A removal discarded the last copy after every witness had lost its disk

**Found by** reading, as the limit of [an earlier fix](remove_discards_last_copy.md).

**Symptom.** A cut-off pair acknowledged updates. Five of the six disks of its region were lost, and those replicas caught up from another region.
`logs_lost` was raised, but `replica remove` accepted the sixth replica, which had the last copy.

**Cause.** A loss was noticed only by a changed log ID in `peer_logs`, and no replica had that file any more.

**Fix.** The descriptors of streams name logs too, and survive in other regions. A replica that has caught up counts a log as lost if an open stream or an unaccepted loss names it,
and its member now has another. Every stream has holders in the failure groups of the witnesses, so it names one of their lost logs.

**Cost.** After a restart during an unaccepted loss, a replica may again refuse the removal of a stopped member that it cannot show to be copied.

**Test.** `removal_discards_no_last_copy_after_every_witness_has_lost_its_disk`, with a mutation.
