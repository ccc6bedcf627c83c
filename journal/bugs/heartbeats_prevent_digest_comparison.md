# The heartbeats of an idle sink prevented every comparison of digests

- **Found** by an independent tester (a model).
- **Symptom:** no application wrote, but a corrupt replica kept giving a wrong `FINAL` until the connector exited.
- **Cause:** digests were compared only at equal frontiers after 2 s without updates, and a sink writes four times a second.
- **Fix:** from wire version 7 on, a nearly idle replica computes the digest of the keyspaces that have not changed for 2 s. Two replicas compare
  those once each has joined the other's frontier without a change to them. The votes are counted as for a sampled key.
- **Rejected:** a checksum alone. The script's wrong value is a valid state, which gets a valid checksum.
- **Cost:** one scan whenever the set of unchanged keyspaces or their contents have changed, and one exchange a second.
- **Test:** the script of this name.
