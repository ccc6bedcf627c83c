# A pipelined update denied a keyspace of which a query had read another key

**Found by** an independent tester (a model).

**Symptom.** While a keyspace was being added, `PROGRESS new:a` returned 0, and the next command, `TALLY new:b`, got the permanent
`ERR`.

**Cause.** An update waited only for queries of its own key, but all keys share the existence of their keyspace.

**Fix.** An update of a keyspace that the replica does not know waits for every earlier query.

**Cost.** One more hash for an update behind an unanswered query.

**Tests.** `schema/pipelined_update_of_other_key_denies_keyspace` and
`update_of_an_unknown_keyspace_waits_for_the_answer_to_any_earlier_query`.
