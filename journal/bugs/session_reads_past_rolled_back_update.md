# A session reads past an update that an undetected rollback has lost (open)

- **Found by** an independent tester (a model).
- **Symptom:** two disks are rolled back in the way that [no replica can detect](../rollback-witnesses.md#what-has-no-fix), and exactly one batch of the
  session's token is lost. The session reads nil instead of `LAGGING`.
- **Cause:** the token names sequence L + 1. The stream closes without a loss at length L, so its `Close` has that sequence. Tokens name only a lossy `Close` under an alias.
- **Tests:** `recovery/session_reads_past_rolled_back_update`.

No option was built:

| Option | Obstacle |
|---|---|
| Name every `Close` under an alias, and refuse a plain L + 1 | Tokens of release 0.3.0 name an ordinary `Close` that way, and a rolling upgrade closes every stream. Their sessions would end without any loss. |
| The same, only for tokens from after the activation of wire version 6 | A join of an old and a new token has the old positions and the new catalog version. |
| The same, only for streams from after that activation | This should work. Each stream needs a flag, and the positions that a state delta lends to tokens need the alias too, in barriers and in the gate. |
| Make a `Close` lossy if all of its holders have restarted | A lossy stream is never forgotten, so each power loss would grow the table for good. |

Even the third only postpones the wrong answer. An undetected loss leaves an ordinary stream, and once that is forgotten, every position in it counts as covered.
