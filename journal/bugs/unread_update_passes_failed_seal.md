# An update that was still in the socket passed a failed `SEAL`

**Found by** the project itself, as the limit of [an earlier fix](update_behind_query_passes_failed_seal.md).

**Symptom.** A pipeline had a `SEAL` that failed, 280 kB of other commands, and a late increment. The increment got `OK`, and entered the final value.

**Cause.** A blocked connection reads only 64 KiB ahead, and the barrier covered only the input that had been read when the error was written.

**Fix.** The barrier continues until the connection finds no more input, which it checks before it writes the error. It also ends at the retry of a failed
update of that key, whose client has evidently read the error, and after 12 MiB, which exceeds the default socket buffers of both ends.

**Rejected.** The number of unread bytes in the socket omits the sender's buffer, where most of a large pipeline waits, and is inexact with TLS.
Refusing every update until the retry would refuse the other players' results for good, if a pool sends that retry on another connection.
The socket can also be empty while a blocked sender resumes, so after the input buffer was full, that counts only a second later.

**Cost.** On a connection with a backlog, a new update of that key can be refused although it was sent after the error.

**Limit.** An update that arrives after a gap in the input, as after the loss of a packet, looks like a new one. So does one behind an exact repetition of a failed update.

**Tests.** `ordering/unread_update_passes_failed_seal`, `update_that_was_unread_at_the_error_of_a_seal_is_refused_until_a_retry_or_the_end_of_the_input`.
