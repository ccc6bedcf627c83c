# A catalog command ended with `ERR` or `REFUSED`, and took effect

- **Found by** an independent tester (a model). Release 0.2.0 has it too.
- **Symptom:** a partition began after `schema move` had proposed its change. The command repeated its request, and ended with `REFUSED`, or with `ERR`
  once the keyspace had outgrown the memory for a copy. After the heal the keyspace was moved and retired.
- **Cause:** each attempt planned against the decided catalog alone, and the command reported only its last error. All catalog commands did so.
- **Fix:** a replica remembers the requests that ended with an undecided proposal. While that is undecided, every error of their repetition is `UNKNOWN`.
  A command whose last error is transient also reports `UNKNOWN` if an earlier attempt did.
- **Rejected:** `UNKNOWN` for every error while any proposal is undecided. A mistyped request would then wait for its timeout whenever seals are stuck.
- **Limit:** a repetition at another replica, or after a restart, could get `ERR` until a [later fix](move_is_rejected_at_other_replica.md).
- **Tests:** `schema/move_is_rejected_but_happens` and `repeated_move_is_not_refused_while_its_first_proposal_is_undecided`.
