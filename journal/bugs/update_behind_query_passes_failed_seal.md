# An update behind a query overtook a failed `SEAL` or `FILL`

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A pipeline had a `SEAL` that failed, a query of its key, and a late increment. The increment got `OK`, and entered the final value.

**Cause.** The barrier covered only the updates that were parsed when the error came. One that waited for the query was still in the input buffer, and
was later taken for a retry.

**Fix.** The barrier ends at the amount of input that had been read when the error was written. Whatever blocks the parser no longer matters.

Input that is still in the socket has [its own barrier](unread_update_passes_failed_seal.md).

**Tests.** `ordering/update_behind_query_passes_failed_seal`, `update_that_was_read_before_the_error_of_a_seal_was_written_is_refused`.
