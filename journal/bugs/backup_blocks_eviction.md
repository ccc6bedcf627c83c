# A backup blocked eviction until it had read every cold file

- **Found by** reading `c355b8ca`, which made a snapshot read its cold files beside the walk of its tables. `cold/backup_blocks_eviction` shows it.
- **Symptom:** halfway through a backup, 5,600 to 5,800 of 12,000 new sets got `memory_limit`, with the store at 90% of its limit. Without a backup, and with one
  before that commit, none did, and the store stayed at 69%. A backup at full speed beside new rounds refused nothing.
- **Cause:** `poll_snapshot` returns a ready cold chunk before it advances the walk. If the consumer is slower than the disk, one is always ready. The walk
  then starts only after the last cold file, and no entry that it has yet to report may be evicted.
- **Fix:** every step advances the walk. Only a state delta with a base takes cold chunks before its end, in the steps that yield no other chunk.
