# When a log may be truncated

**Problem.** Counter columns merge only if one side dominates or can replay the other's batches. If two replicas each
hold a truncated batch that the other lacks, no merge is right: `max` loses acknowledged increments.

**Options, all on paper.**

1. *Below the checkpoints of every replica with an open stream* (the first design). When a split leaves two holders
   of a stream on the far side, that stream stays open, so the majority's log grows for as long as the split lasts.
2. *Below the checkpoints of a majority.* Bounded, and my first choice, but wrong. With replicas A, B and C and three
   partitions in a row, A and B truncate x, B and C truncate y, and A and C truncate z. Any two majorities intersect, yet
   nobody has all three batches, and nobody can replay them.
3. *Write, read, write* (chosen). Find a frontier that a majority has checkpointed. Then read a majority's checkpoints.
   Truncate once a majority has checkpointed the join of what was read. Whichever truncation finished its first step
   last has read all the others, so its final majority dominates every truncated batch.

Option 3 keeps two to three checkpoint intervals of log instead of one.

A rolled-back disk forgets the checkpoint that it reported. So a restarted replica reports nothing until it has caught
up with a member of every majority that it could have joined. In a region of three that means both peers. With one of
them down, truncation waits, and updates are refused at the log limit. I found no safe rule that avoids this: the
replica that stayed up cannot prove that it is not the one that missed the truncation. A graceful stop
[now leaves that proof](bugs/restart_with_replica_down_fills_log.md) with its peers.

The first design has a minority refuse only increments when its backlog is large. Streams are applied in order, so
every batch of the minority must be replayed, whatever it holds. The minority therefore refuses all updates.
