# Nested JSON exceeded the budget for client buffers

**Found by** an independent tester (a model).

**Symptom.** Sixteen HTTP bodies of 4 MiB took a replica to over 3 GiB.

**Cause.** A body reserved 16 bytes for each byte, but serde needs 128 for an array with one element.

**Fix.** A body reserves 128 bytes for each element if that is more, and keeps the reservation while it is parsed, even if its client
disconnects. `ADMIN`, which a network thread parses, has a limit of 131,072 elements.

**Tests.** `limits/nested_json_exceeds_buffer_budget`, and `admin_request_with_too_many_elements_is_rejected_before_it_is_parsed`.
