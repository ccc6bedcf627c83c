# After a successful move, another region rejected a seal of the destination with `ERR`

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** That replica validated the request against a catalog without `FinishMove`.

**Fix.** A rejection of a schema command waits until the replica knows that its catalog is the newest, and the command is planned again if that changes. After 4 s without a
confirmation, the error is `LAGGING`. A syntax error stays immediate.

**Cost.** While a catalog change is undecided, as in a partition, a wrong command fails only at its timeout. The message still has the reason.

**Test.** `schema/seal_after_move_is_rejected_elsewhere`.
