# Finality after a restore

A round got its last slot on both sides of a partition. A backup of one side was restored, and sealed that side's value,
while the live cluster ended in a conflict.

| Option | Outcome |
|---|---|
| Hold only the keys that were closed in the backup | Not enough. A round that was open in the backup closes with the first replayed value of its last slot, and rejects the second. |
| Reopen closed keys while restoring | A full round cannot be open, and a replayed `SEAL` would again have to come last. |
| Stop the watermarks | Catalog changes would stop too, and closed keys would still defer replayed updates. |
| Limit each user keyspace to its watermark in the backup, and let closed keys accept updates | Chosen. New keys wait too: nothing tells them from keys that the lost cluster had. |

The first idea for the end of the hold was a catalog change. A replica learns of one only after it is final, so an origin
could accept a replayed update after another replica had given the final value. The end is now a key of its own. It stops
replays at an origin that has applied it, and ends the hold once it is final, which is the ordinary rule of a seal. Replays
need a globally counted stream, also in a keyspace with a home region, because only those hold that key back.

The watermark of a destroyed home region is infinite, so a restore limits it to the backup's last timestamp.
