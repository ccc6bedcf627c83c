# A keyspace seal stalled while a pair was reachable only through another region

- **Found** by an independent tester (a model).
- **Symptom:** `schema seal` replied `UNKNOWN` until the heal, in two cases.
- **First cause:** a replica that is cut off alone opens a stream that no mirror answers, and abandons it once it has a partner. Its barrier report named
  that stream, which cannot be closed without the majority.
- **Fix:** an origin omits a stream that the same process has abandoned before its first commit. The model `keyspace_seal` shows that a restarted one must not.
- **Second cause:** only the first member completes a seal, and in a minority it cannot propose.
- **Fix:** if no member of its region's majority reaches it, the first of those completes seals, retirements and activations too.
- **Limit:** a move still needs the first member to be in the majority.
- **Tests:** the script of this name, and the simulator's two tests `keyspace_seal_finishes_while_*`.
