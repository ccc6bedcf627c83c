# A library's retry let a Fill pass the one that closed its round

**Found by** an independent tester (a model).

**Symptom.** One call filled a round, and then wrote another value to a slot. In a partition, the round ended in conflict.

**Cause.** The first fix for K48 assumed that the fills of a key share their outcome. A late one waits for finality and ends as
unknown, and was retried alone in a region where the round was empty.

**Fix.** In both libraries, a request with a `Fill` repeats the acknowledged earlier fills of its key. Python does so within each
8,192 updates or 1 MiB of a call, since a request could not hold more.

**Cost.** Such a retry is larger.

**Tests.** `clients/python_retry_lets_fill_pass_last_fill` and `retry_of_a_fill_repeats_the_earlier_fills_of_its_key` in both
libraries.
