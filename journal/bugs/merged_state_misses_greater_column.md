# After a merge of three states, one survivor kept a lower counter

- **Found by** a change of timing, which made `three_survivors_merge_states_that_each_have_a_part_of_both_others` fail. Without that change, 6 of its first 60 seeds failed too.
- **Symptom:** after the loss of a region, one replica had another digest at the same frontier, and stopped answering.
- **Cause:** it had adopted the merge of two states, and took the final result from the third survivor. Its frontier covered an old sample of that source, so the state delta
  omitted a counter that had not changed there since. But a merged column can be lower than that of a state which its frontier covers. Only the request of the merging replica allowed for that.
- **Fix:** a replica with a merge dependency discards its earlier samples. That replaces the rule for the merging replica.
- **Test:** `adopter_of_the_first_merge_gets_the_greater_column_from_the_third_survivor`.
