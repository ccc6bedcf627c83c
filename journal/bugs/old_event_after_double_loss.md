# A group without backfill got old events after two lost disks

- **Found by** the simulator, as seed 4502 at `101762b` and `663be8a` (`old_events_are_excluded`). Seed 20020267 at `d0034f9` has the same sequence.
- **Symptom:** a group was added without backfill. Two of four disks were wiped 1.7 s after its activation, the other two replicas restarted, and the loss was
  accepted. The group then got the event of a round that was decided before it was added. Release 0.2.0 does the same on real processes.
- **Cause:** the acknowledgements of the old events were only in the logs of the first member and its mirror, while every member had logged the activation.
  Once the loss was accepted, the activation no longer waited for those batches. The marks were gone, so nothing could tell an old event from a new one.
- **Fix:** the activation is proposed only once every member has checkpointed the acknowledgements. Any disk that has the activation thus has them too.
- **Cost:** on a keyspace that has keys, `--no-backfill` takes 1 to 2 s and one checkpoint longer, and all members checkpoint at about the same time. A replica of 0.2.0 answers without a checkpoint.
- **Tests:** `recovery/old_event_after_double_loss`, `group_receives_no_old_event_after_all_disks_but_one_are_lost`, and the mutation `activation_without_checkpoints`.
