# A pipelined update overtook an earlier query of its key

**Found by** an independent tester (a model).

**Symptom.** `PROGRESS k` included a `TALLY k` that followed it in the pipeline, if the query waited for its session or had
`WAIT`.

**Cause.** `Pipeline::is_read_pending` released an update once the query was submitted. The model engine of the tests evaluated
queries before later updates, as the replica does only for a query that need not wait.

**Fix.** A query's keys block later updates until it is answered. The model engine answers in any order.

**Cost.** An update behind a waiting query of its key, or behind `FEED .. WAIT`, is executed only after that wait, and so are the
commands after it. Their replies waited before too.

**Tests.** `ordering/pipeline_update_overtakes_query`, `update_waits_for_the_answer_to_an_earlier_query_of_its_key` and
`pipeline_replies_as_if_commands_ran_one_at_a_time`.
