# Memory corruption in a large or an open value was not detected at once

**Found by** the project itself, as what [the checksums of closed values](flipped_bit_changes_final_value.md) left.

**Symptom.** A changed open value, or a changed closed value of over 8 KiB, was read without an error. Only a later comparison between replicas found it.

**Cause.** A checksum covered a whole value, so each query and each join would have had to hash all of it.

**Fix.** Each operation verifies only what it reads. No checksum is encoded, so no format changes.

| Memory | Check |
|---|---|
| An entry of a key table: a name, and an inline number or a cell index | A parity byte. The fast path of a join only adjusts it, so a wrong one stays wrong. |
| A cell: its close timestamp, and the bounded part of its value | 32 bits |
| A member of a map, a set or a `top` | 32 bits, which cover the bounded part of its nested value |
| The events of a large tally, and the slots of a large round | 16 bits of parity for each leaf. A slot's hash covers its value. |
| A ranking, and the index of standings | A sum for each chunk or node. The top scores are stored twice. |

A search that finds nothing verifies the entries on both sides of its result. The list was sorted, so two intact neighbors prove the absence.

**Rejected.** One checksum for each leaf of a map needs no memory, but an update would hash up to 32 nested values.

**Cost.** One byte for each key before alignment, 4 more for each key with a cell, and 8 for each member of a map or a `top`. A leaderboard grew from
58 to 66 bytes a member, and a tally key from 82 to 86. The table has the CPU time of `measure_store` in ns an item, before and after, with a million keys.
Both builds ran at once on one core of a busy machine, once each.

| Workload | Validation | Join | Query |
|---|---|---|---|
| The peak mix | 193, 191 | 143, 154 | 186, 209 |
| The same with Zipf keys | 186, 181 | 121, 129 | 144, 183 |
| Counters | 113, 114 | 112, 115 | 152, 143 |
| Tallies | 233, 278 | 319, 401 | 177, 208 |
| Leaderboards | 335, 391 | 338, 395 | not measured |

Rankings, standings and large tallies were not measured.

**Limit.** Pointers, the index of a key table, the list of a round's disputed slots, the windows of writers and the decisions of races have no
checksum. A parity misses two flips of the same bit in different bytes or words.

**Tests.** `change_of_an_open_value_is_detected`, `change_of_a_large_closed_value_is_detected`, and one in the module of each row above.
