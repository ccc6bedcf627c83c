# A loss during the rekeying of old tallies blocked their replay

- **Found** by a tester (a model), in the fix of [`chosen_event_ids_collide_in_old_keyspace`](chosen_event_ids_collide_in_old_keyspace.md).
- **Symptom:** a region was lost during the activation of wire version 7. The replay of its wins got `UNKNOWN`, and a closed key became final without them.
- **Cause:** old tallies accept no new event until `FinishRekeying`, and no such change becomes final under `logs_lost`.
- **Fix:** the rekeying follows the rule of a keyspace seal. During the hold, the completing member proposes `HoldSeals` instead. An origin that knows that the
  next change does not finish the rekeying accepts events with XXH3, and a later barrier covers them.
- **Limit:** as with a seal, the replay is still refused if `FinishRekeying` was proposed before the loss.
- **Test:** `upgrade/interrupted_rekeying_refuses_replay`.
