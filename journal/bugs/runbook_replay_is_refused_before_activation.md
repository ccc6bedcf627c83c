# The runbook's replay is refused before the activation

**Found by** an independent tester (a model).

**Symptom.** In an upgraded cluster at wire version 4, the runbook and the output of `declare-destroyed` said to replay
afterwards. Closed keys were final by then, so the replay got `SEALED`.

**Cause.** The hold until `accept-loss` needs wire version 5. The message and the runbook had been changed for that version alone.

**Fix.** Below version 5, the command says before its confirmation that the replay must come first, as the runbook now does.

**Tests.** `upgrade/runbook_replay_is_refused_before_activation`.
