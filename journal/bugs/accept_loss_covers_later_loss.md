# `accept-loss` gave up a loss that it had never displayed

**Found by** a developer (a model), by reading the code.

**Symptom.** Two more disks were lost while the command waited at its prompt. It accepted that loss too, so the replay was refused, and a key
became final with 10 instead of the acknowledged 99.

**Cause.** The request named no loss, and filled the acceptance key of every lossy stream.

**Fix.** The command prints the losses in the status before its prompt, and sends their IDs in `AcceptNamedLosses`. At any other loss, the
replica fills no key and fails permanently. The streams of one incident close at different times, so the IDs also name the pairs of logs that
have held a displayed stream, and the members that were removed by then.

A further pair of lost logs without a known stream used to get no loss record during the hold, and so had no name. A replica now drops a
lost pair only for a lossy `Close` that it applies after finding that pair.

**Cost.** A command that starts before its replica has detected a loss fails, and must be repeated.

**Limit.** Release 0.4.0 accepts every loss, as a command line or as a replica. Its request names no loss, and its status tells no two losses
of the same replicas apart, so the newer side cannot know what was displayed.

**Tests.** `recovery/accept_loss_covers_later_loss`, `acceptance_omits_a_pair_without_a_known_stream_that_is_lost_during_the_hold`, and those of `recovery/loss_ids.rs`.
