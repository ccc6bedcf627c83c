# A schema command that was repeated at another replica got `ERR`, and took effect

**Found** as the limit of [an earlier fix](move_is_rejected_but_happens.md).

**Symptom.** A partition kept the proposal of a `schema move` undecided, and the keyspace outgrew the memory for a copy. The command ended
with `ERR` once a load balancer had moved it across the cut, and so did a second one at a neighbour of the proposer. After the heal the keyspace was moved.

**Cause.** Only the process that had made a proposal remembered its request. The command reported a permanent error even after an `UNKNOWN`.

**Fix.** A replica compares a failed request with the undecided proposals that it has applied, and replies `UNKNOWN` if one of them is that
request's. This replaces the remembered requests. A replica across the cut has no proposal to compare, so a `schema` command
that has had one `UNKNOWN` ends with success or `UNKNOWN`, as an update of a client library does.

**Cost.** A move or retirement that the replicas cancel after the command's first attempt of 4 s ends with `UNKNOWN` instead of `ERR`. The message
still gives the reason.

**What remains.** A new command across the cut can get `ERR` while the proposal of an earlier one, which ended with `UNKNOWN`, is undecided. That error
describes its own attempt. Avoiding it would make every mistyped command in a partition `UNKNOWN`.

**Tests.** `schema/move_is_rejected_at_other_replica` and `repeated_move_is_not_refused_while_its_first_proposal_is_undecided`.
