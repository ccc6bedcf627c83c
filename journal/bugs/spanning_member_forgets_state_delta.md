# A spanning member forgot a state delta of a destroyed region

**Found by** reading, as what [an earlier fix](survivors_with_slow_disks_forget_lost_region.md) left.

**Symptom.** A spanning member installed 20,000 keys of a cut-off region, from the spanning member in that site. The site was destroyed, the receiver lost its power, and it restarted with no key.

**Cause.** A delta from the replica's own region was installed without a file, since its source has it on disk. In the spanning region, that disk is lost together with the region of its site.

**Fix.** A spanning member saves every delta before it installs it (`must_save_delta`). The source alone cannot decide, since a secondary source may be in another site.

**Cost.** Such a delta is installed only after its download and a sync, as one from the member's own site already was. A spanning member with a full disk installs none.

**Test.** `state_delta_of_a_spanning_peer_survives_a_power_loss_as_soon_as_it_is_installed`, with a mutation.
