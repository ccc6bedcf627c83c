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

**Why the gap has no fix.** Suppose that the first `SEAL` of a key fails. Each of two clients then repeats a pipeline until its `SEAL` gets `OK`.

- The first had sent `SEAL`, `TALLY`, and repeats that. The network delays each `TALLY` until the reply to the `SEAL` before it is written. The event
  must never count.
- The second had sent only the `SEAL`. It reads the error, has one more event for the key, and repeats `TALLY`, `SEAL`. The network delays each `SEAL`
  until the reply to the `TALLY` is written. The `SEAL` must not succeed without the event.

From both, the replica reads `SEAL`, `TALLY`, `SEAL`, `TALLY` and so on, at the same times. RESP marks no end of a pipeline, and does not say which replies a client
has read. If the first command that it accepts is a `TALLY`, it fails the first client, and if that is a `SEAL`, the second. If it accepts none, the key is
never sealed. Closing the connection gives a new one with the same input, since stock clients resend their unanswered commands. A longer barrier only
turns the first error into the second, which omits an event from a final value. Today's reply is the one that the commands would get one at a time. A `BATCH` or an HTTP
request marks its end, and has no such gap.

**Tests.** `update_that_arrives_after_a_pause_in_the_input_does_not_pass_a_failed_seal`, which is expected to fail, `ordering/unread_update_passes_failed_seal`, `update_that_was_unread_at_the_error_of_a_seal_is_refused_until_a_retry_or_the_end_of_the_input`.
