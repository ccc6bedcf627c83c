# Unread `create_writer` replies exceeded the budget for client buffers

**Found by** an independent tester (a model).

**Symptom.** With 2,000 spanning counters, six connections that read nothing took a replica to about 1.5 GiB.

**Cause.** Each reply lists those keyspaces, but its request was charged 256 bytes.

**Fix.** The request is charged for the list. `list_origins` and `list_shards`, whose replies grow with the members, are charged like reports.

**Tests.** `limits/unread_writer_replies_exceed_buffer_budget`, which did not fail in every run, and `request_for_a_writer_is_charged_for_the_keyspaces_of_its_reply`.
