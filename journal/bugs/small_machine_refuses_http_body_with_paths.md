# A small machine refuses an allowed HTTP body with many short arrays

- **Found** as the cost of [an earlier fix](small_machine_refuses_allowed_http_body.md).
- **Symptom:** an idle replica with 256 MiB replies 429 to every attempt with a body of 3.8 MB, in which each update has an `at` of two segments.
- **Cause:** a body reserved 128 bytes for each JSON element, which is 90 MB here. Only 64 MiB of that may exceed the budget of the client buffers.
- **Fix:** the parser needs that much only for the one update or query that it is converting. So only the largest item reserves 128 bytes for each element,
  and the others 64. With paths of the greatest depth, 4 MiB of updates then reserve about 64 MiB. An `ADMIN` body is a single item, and keeps its estimate.
- **Cost:** none.
- **Tests:** the script of this name, and `only_the_largest_item_counts_as_a_tree`. `limits/nested_json_exceeds_buffer_budget` still holds.
