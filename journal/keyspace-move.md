# Moving keys to another keyspace

The runbook moved keys with `export` and `import`. An export has totals only: 60 wins were imported, 40 of their matches were
redelivered, and the count was 100.

| Option | Outcome |
|---|---|
| Add event hashes and acknowledgements to exports | Not built. Updates after the export are lost, the destination can seal or fire before the import ends, and feed event IDs still change. |
| Redefine the keyspace in place | Not built, although it copies nothing. Replicas apply the change at different frontiers, so one caps a tally that another keeps counting. A checkpoint's capped tally would also be read under the new cap. |
| Each replica copies locally at an agreed frontier | Not built. Checkpoints, state deltas and digests would all see half-copied states. |
| Stop the source, and copy its cells through an ordinary stream | Chosen. The copy is a join, so it can be repeated. The keyspace refuses updates meanwhile. |

Copying as ordinary updates failed on paper: a tally that an earlier release froze at one replica has only its total, which
would add to the events that another replica had copied. Encoded cells join correctly, and keep conflicts and close timestamps.

A replica can learn that a move has finished before it has applied the copy. It would then deliver a paid prize, or give a
final value from half of a key's pieces. Deferring the schema change would let later changes validate differently on different
replicas. So the change applies at once and names a timestamp, and the destination opens when the watermark passes it.

Counters are refused. A column is a sum of its region's increments, and joining a copied total does not commute with them.

One run, development build, three local replicas on 32 cores with a load average near 15: 1,000,000 tallies with about
175,000 acknowledgements moved in 12.9 s. The copy has one step of 4,096 entries in flight, and advances on the 20 ms timer,
which probably sets that rate.
