# A waiting `ALLOF` misses the move of an operand that is met (open)

- **Found** as a lead, and reproduced on real processes.
- **Symptom:** after the move, a new request got `RETIRED` at once, but the waiting one only at the end of its `WAIT`.
- **Cause:** a condition watched only its undecided operands, although a retirement turns any operand into an error.
- **Attempt:** a decided operand of a pending `ALLOF` or `ANYOF` watched its keyspace. The script then held, but
  `compound_conditions_follow_three_valued_logic_and_watch_only_what_matters` failed, and each change in that keyspace looked up a watch. It was not kept.
- **Not reproduced:** a missed wake-up on 120 cold keys, at a seal, or at the destination of a move. A merge of states was only read: it joins keys as any state delta does.
- **Test:** `hang/allof_outwaits_move_of_met_operand`, which is expected to fail.
