# A loss that was accepted before a backup hid a loss in the restored cluster

- **Found by** reading, while choosing the name of another catalog key.
- **Symptom:** in a restored cluster, two cut-off replicas acknowledged an update and lost their disks. No replica raised `logs_lost`.
- **Cause:** `accept-loss` fills a catalog key for each removed replica, named by its ID. A backup has those keys, and the restored cluster numbers its replicas from 0 again.
  Two of its members therefore counted as given up from the start.
- **Fix:** in a restored cluster, the key also has the cluster ID. Other clusters keep their stored keys.
- **Cost:** a cluster that 0.3.0 has restored, and that has accepted a loss since, can raise that alarm once more if a member returns with an old disk.
- **Test:** `loss_that_was_accepted_before_a_backup_hides_no_loss_in_the_restored_cluster`.
