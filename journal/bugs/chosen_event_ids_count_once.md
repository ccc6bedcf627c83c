# Two event IDs with one hash counted once (K17)

**Found by** its developers, as a documented limit. A model then showed that a client can cause it.

**Symptom.** Two different events of one tally, both acknowledged, counted as one.

**Cause.** A tally stores a 64-bit XXH3 hash of each ID, with the secret `event_seed`. XXH3 is no keyed hash: one fixed pair of 32-byte IDs collided under 534 of 20
million seeds, or 1 in 37,000 instead of 1 in 2⁶⁴. With the seed, any number of colliding IDs takes one addition.

**Fix.** The keyspaces of a new cluster, and those that are added under wire version 5, use SipHash-1-3, keyed by `event_seed`. The destination of a move keeps the
hash of its source, and a restore that of its backup. `init` marks the choice in the first line of the genesis schema, because a replica can accept
updates to an initial keyspace before it has any catalog change.

**Cost.** SipHash took 13 ns for an ID of 24 bytes, once, at the origin. 0.2.0 rejects a new `genesis.json`.

**What has no fix.**

- The hashes of an existing keyspace cannot be converted, since its IDs are not stored. [Its new events get the keyed hash](chosen_event_ids_collide_in_old_keyspace.md).
- Any hash of a fixed size has accidental collisions. Among `n` events of one tally their probability is about n² / 2⁶⁵: 8 in a billion for 30 million tallies of 100
  wins together. A collision lowers a total by one event, so it causes no false yes. Storing whole IDs would remove it for new keyspaces, at several times the
  memory of a tally and with another encoding in every format. That was not attempted.

**Tests.** `security/chosen_event_ids_count_once`, `event_hashes.rs` in the store's tests, and the redelivery in `upgrade/released_data_opens_whole`.
