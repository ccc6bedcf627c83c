# A `Close` whose batches were lost was never superseded

- **Found by** the simulator, as seed 22075747 of release 0.3.0 (`accept_loss_failed`).
- **Symptom:** after two lost disks, one stream stayed open for good.
- **Cause:** a holder proposes to supersede a `Close` once probes show two lost logs. The stream named one of the lost holders with incarnation 0,
  because its origin had not heard from it. No probe can show that such a holder has another log, although it may have stored batches by a ballot or a copy.
- **Fix:** for a stream with such a holder, one visible loss starts the ballot. It is withdrawn if any member has the batches.
- **Tests:** `unapplied_close_may_be_superseded_after_one_visible_loss_only_if_a_holder_has_incarnation_0`.
