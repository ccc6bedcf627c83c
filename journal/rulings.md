# Disputes and rulings

The last result closed a round at once, so a contradiction 50 ms later got `SEALED`. A round in conflict was a dead end.

| Waiting for an official | Outcome |
|---|---|
| A second close timestamp in the cell | Not built. It changes the cell's encoding, its join and the digest. |
| One hidden slot, which `SEAL` fills | Chosen. The close timestamp is then the maximum of the earliest `SEAL` and of each slot's earliest write, as the model requires. It costs one of the 65,536 slots. |

| Storing a ruling | Outcome |
|---|---|
| In the round's value | Not built. A final key would change, and could not stay on disk. |
| In a companion `slots(1)` key, or in the catalog | Not built. Two referees would make that key a conflict too, and the catalog decides one change at a time. |
| A table that keeps the lowest `(timestamp, ruling)` of each key | Chosen. It is a lattice, and races share it. |

`tools/models` gave the rules: a ruling needs a final key and an admitted stream, and wins once finality has reached
its timestamp. Only the origin validates it. Another replica may apply it before the key is final there, and must not drop it.

Wrong guesses:

- A test expected the lesser value to win a tie. Ties compare the packed ruling, in which the length comes first.
- The simulator treated the `OK` of a `RULE` as an ordinary acknowledgement. It is a final answer: two cut-off failure groups of a home
  region can give it, and it is lost if they are then declared destroyed.

Medians of five rounds with every slot disputed, through the Python client. Release build, three local replicas with their data in memory,
32 cores with a load average near 85.

| Slots | `DISPUTED` | `SEAL` until final | `RULE` | `OUTCOME` |
|---|---|---|---|---|
| 2 | 0.5 ms | 9 ms | 8 ms | 0.5 ms |
| 65,535 | 54 ms | 10 ms | 98 ms | 53 ms |
