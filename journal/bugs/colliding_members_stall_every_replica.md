# Crafted members make insertion linear (K36)

**Found by** the project's own review, as K36.

**Symptom.** 200,000 members with one XXH3 hash took 17 s of CPU at every replica, against 0.6 s for ordinary ones.

**Cause.** The hash has no seed, since it defines the canonical order. Entries with one hash shared one leaf of any size.

**Fix.** Below the last bits of the hash, a full leaf is split by key. The order, and so every encoding, is unchanged.

**Tests.** `security/colliding_members_stall_every_replica`, and `keeps_the_leaves_of_colliding_hashes_small`.
