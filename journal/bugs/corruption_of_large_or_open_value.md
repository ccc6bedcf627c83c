# Open: memory corruption in a large or an open value is not detected at once

**Found by** the project itself, as what [the checksums of closed values](flipped_bit_changes_final_value.md) left.

**Symptom.** A changed open value, or a changed closed value of over 8 KiB, is read without an error. Only a later comparison between replicas finds it.

**Cause.** A checksum covers a whole value, so each query and each join would have to hash all of it.

**Not attempted.** A large value needs a checksum in each leaf of its trie, and in each block of its ranking. An open number is changed in place, in the
innermost loop of a join.

**Tests.** `change_of_an_open_value_is_detected` and `change_of_a_large_closed_value_is_detected`, which are expected to fail.
