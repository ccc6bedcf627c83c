# `accept-loss` gave up a loss that it had never displayed

**Found by** a developer (a model), by reading the code.

**Symptom.** Two more disks were lost while the command waited at its prompt. It accepted that loss too, so the replay was refused, and a key
became final with 10 instead of the acknowledged 99.

**Cause.** The request named no loss, and filled the acceptance key of every lossy stream.

**Fix.** The command prints the losses in the status before its prompt, and sends their IDs in `AcceptNamedLosses`. At any other loss, the
replica fills no key and fails permanently. The streams of one incident close at different times, so the IDs also name the pairs of logs that
have held a displayed stream, and the members that were removed by then.

**Cost.** A command that starts before its replica has detected a loss fails, and must be repeated. The request `accept_loss`, which the
command line of release 0.4.0 sends and its replicas need, still accepts every loss. While one loss is unaccepted, a further pair of lost logs
without a known stream gets no loss record, and so has no name.

**Tests.** `recovery/accept_loss_covers_later_loss`, and those of `recovery/loss_ids.rs`.
