# `replica remove` discarded the last copy after a rolling restart (K3)

- **Found** as a known issue of 0.2.0. An independent tester (a model) wrote the script.
- **Symptom:** one disk of a cut-off pair was lost, and the other replicas were restarted in turn. `replica remove` then accepted the second
  member of the pair, and 100 acknowledged wins were gone.
- **Cause:** `DiskLossTracker` kept the peers' log IDs and the unverified losses in memory only.
- **Fix:** each replica stores both in the small file `peer_logs` whenever they change. A witness that was down during a loss finds the new log
  ID at its return. Release 0.2.0 ignores the file, so it needs no wire version.
- **Rejected:** a record at the replica that lost its disk. It cannot tell an emptied directory from that of a new member.
- **Cost:** a witness that was down during a loss and its repair refuses the removal of a possible survivor that it has not seen since.
- **Later:** the loss [was still missed](removal_misses_loss_of_all_witnesses.md) if all replicas that had seen the old log had lost their own disks.
- **Tests:** `membership/remove_discards_last_copy`, `removal_is_refused_if_every_witness_was_down_during_the_loss`.
