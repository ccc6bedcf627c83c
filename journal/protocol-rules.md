# The detailed rules of the protocol

The architecture page had grown to 7,100 words, because each fix added a clause to it, and a newcomer could not read it. Compressing it further was the wrong guess: it now
explains the common cases with examples, and the modules' doc comments own the exact rules.

This entry keeps the thresholds and special cases that the page listed at commit `b1758c47`, since no single module has them together. Where it differs from the code, the code holds.

## Urgent first

A batch has two **sections**. The **urgent** one has the catalog, sealable keyspaces, keyspaces with a trigger, and every increment of
a writer that has used one of those. The **bulk** one has the rest. The frontier, and with it finality, advances with the urgent
sections. Bulk sections of other origins wait in a queue, which normally empties within milliseconds.

- A query waits for the queued sections in its session's token and in its replica's, unless its answer is yes or they change none
  of its keyspaces.
- A token leaves a long queue out: it names such a stream twice, with a position for each section.
- Snapshots, digests, barriers, the adoption of a region and the transfer of a writer wait for both sections.
- An origin appends at most 128 KiB of bulk sections ahead of one that it has queued. The excess waits in its update queue, where it can still be refused.
- If the queue keeps growing in a third of a region, bulk updates are refused there, and after a sixteenth of `inbox_bytes` in the whole region.
  If it is full, or has not been empty for 30 s, the replica empties it, and applies whole batches until it is current.

## Origins and learners

In a region of up to six replicas, all are origins. In a larger one, each failure group has a **quota** of two, of three from 30
replicas, and of four from 40. Seals and session tokens thus involve few streams at any size.
The others are **learners**: they apply everything and answer every
query, and forward updates and `WRITER` to one origin, in order. A learner replies once it has applied what its origin had.

No election assigns these roles, since any number of origins is safe. Each replica decides from its probes:

| Situation | Rule |
|---|---|
| A failure group has fewer working origins than its quota | Its first eligible learners that are not busy open streams. Until then, learners use another origin. |
| A learner has reached no origin for 1 s, but reaches another failure group | It opens a stream. |
| A failure group has more | The last one abandons its stream and tells its peers. A mirror closes it and inherits its writers. |
| For 1 s, some origin is **busy**, and over a third are busy or missing. A busy replica has a growing backlog, or delays nearly all messages by 20 ms. | Each failure group exceeds its quota by half, up to half its members. That ends once the others would have three quarters of the load at which they were busy. |
| For 1 s, an origin has trailed its region by 1 s, had an urgent backlog, or delayed nearly all messages by 100 ms | It becomes a learner, unless a third of the other origins are busy, or one was lost in the last 10 s. |
| For 1 s, a replica's syncs have taken 40 ms more than four times those of the median origin | It becomes a learner, in a region of any size, if another origin works. With slow syncs it also raises an alarm, is replaced as a mirror, and blocks `check-restart` at the other holders of its streams. |
| Twice within 64 s, that happens, or mirrors close its stream while it runs, or it is paused for longer than it has run since the last pause | It stays a learner for 1 s, and four times as long each time, up to 64 s. |
| A replica returns after a restart or an isolation | It is a learner until there is a vacancy. |

Origins prefer each other as mirrors. Only an origin can tell that its schema is the newest, so a learner rejects a query of
an unknown keyspace once its origin has answered the next probe.

## Broadcast

A message costs more CPU than its bytes, so a region joins its batches into few frames:

1. An origin sends each committed batch to both **hubs** of its region, which are in different failure groups.
2. Each hub sends one frame a tick, 16.5 ms with 40 replicas, to its own **relay** in every other region. The hubs tick in
   opposite phases, so a batch waits half a tick at most. Nothing after a hub waits.
3. The hub and its relays send the frame to one **forwarder** in each **column** of their regions. A column is part of one
   failure group, and has about the square root of the region's replicas. Below a hub, which also sends to other regions, it has about 12.
4. A forwarder sends its column the batches that the other hub's forwarder has not sent yet. That is half of them, or all if the
   other path is late or broken.

The loss of one replica or one failure group therefore delays no frame by more than half a tick, even before it is detected.
A region of up to 12 replicas is one column: its origins send directly to every member, and so do its relays. If a member does not
reach an origin, the first member that reaches both passes that origin's batches on.

The network thread that receives a frame passes it on, so no hop waits for joins or queries.

Roles go to the last members of each failure group, by load: origins forward only in a small region. A replica loses its roles when it is behind, when most of its round trips in
the region exceed 20 ms, or when a probe is late: by 50 ms for a relay or forwarder, and by 200 ms for a hub. Replicas need not
agree on the roles: differing views only cost frames. Whatever broadcast loses, repair fetches.

The origins of a larger region share a window of 2 MiB, which shrinks while all their batches are over 200 ms late. One whose share
has not come back from its forwarders stops appending, so that overload of the network is shed too.

## Probes in a large region

Origins probe every member of their region. A learner of a region of over 12 replicas probes one origin of each failure group, the
replicas to which it relays, and two in each other region. Gossip and digests use those connections. A message to any other member needs new
ones, whose TLS handshakes delay further probes, so a learner relies on its own origin:

| Need | Rule |
|---|---|
| The state of the other members | The origin reports them with each reply. In wire version 6, it sends only those that it has heard from since its last report. |
| A member is missing from the report | It counts as late without a probe, and as unreachable once the origin says so or its lease ends. |
| No report arrives | The learner probes each member just before its lease would end, which is about 20 members a second. |
| Members are unreachable | It probes two a second, and takes the return of the others from the report. |
| An origin is missing | It probes the first members of the failure group, twice as many as the quota. Later members open a stream only 3 s after those should have. |
| An audit | The origin collects the disk reports for all its learners (version 6). After two failed audits, the learner asks the members itself. |
| Forgetting streams | It asks which ones the origin has forgotten. |

In an overloaded region of over 64 replicas, a learner also gossips and runs its timers less often.
A replica still contacts its whole region when it starts, after it was in a minority, and until it has truncated what it logged as a holder.

## Closing a stream

Every process start is a new **incarnation**, which never resumes an old stream, so an old or empty disk cannot fork
one. A stream ends with one `Close { length, successor }`, decided by single-decree Paxos among its holders. A quorum is
two holders that have not restarted since the stream opened, or all three. The last of three votes may come from memory, so
a holder whose log has failed still counts. If the origin has failed, its mirrors broadcast its last batches with the `Close`.
Updates continue on a new stream meanwhile. While no quorum is reachable, the holders report their last batches to the origin's replica, which
commits those that it and a mirror have logged.

Two holders may have returned with snapshots of their disks. A restarted holder therefore votes only once its **witnesses** have reported
what they have of the stream: the reachable members of its region, and those that it probes in the others. It waits for an unreachable one
for 1.5 s at most. Its promise covers their batches, and it does not vote if one has the `Close`. Its log counts as lost if it is the
origin, and lacks a reported batch or one that a watermark implies, or if no holder has a reported batch.

A stream is closed when its origin refuses connections, has missed both a probe and a heartbeat, which takes about 0.4 s, is
unreachable for 1 s, restarts or shuts down, when a mirror restarts or a better
one is available, or when it has held seals back for about 0.7 s, or for 2.4 s if many streams lag or the region is
overloaded. A later batch of its region then **retires** it: that batch is applied only after the `Close`, so frontiers and session tokens can omit the
closed stream. The batch has a fingerprint of what it implies. If it outlives some of that in a loss of two disks, its own stream becomes **stale**. Later tokens name a stale stream under an
alias, and a token from before the loss is refused.

A `Close` whose quorum lacks two holders that have not restarted is **unverified**: an undetectable rollback may have shortened its stream. Tokens name it
under an alias too, so a position beyond its length is always refused.

While the median round trip in a region exceeds 20 ms, its intervals grow with it, up to eightfold. Beyond 40 ms its timeouts
do too, so that overload is not mistaken for failure.

## The spanning region

A **site** is a geographic region. The replicas with `spanning = true` form one more region, `$spanning`, whose failure groups are their
sites. It is the home of every keyspace with `survives = "region"`. Its streams have their three holders in three sites, so the failure of a
site is that of one failure group: the mirrors close its stream, and the others seal, truncate their logs and forget streams without it.
Spanning streams count in the global scope too.

| Concern | How the spanning region differs |
|---|---|
| Timeouts | Probes measure the **distance** to each peer: its round trip without queues. Timeouts add the distances that their step crosses, and only the excess over the distance counts as overload. |
| Mirrors | They are the two nearest reachable sites. An origin opens a new stream when a mirror has failed, or when nearer ones have worked for 10 s. |
| Commits | The origin syncs a batch, and then sends it to both mirrors. Two round trips of batches may be uncommitted, up to 8 MiB. |
| Publishing | A batch is therefore committed once a mirror has synced it, and each mirror broadcasts it at once. The origin commits and broadcasts only the first batch, before it sends the second. |
| Lost packets | A batch of up to 4 KiB reaches the nearer mirror on two connections, and leaves each mirror on both trees. |
| Its frames | Each member acts as both hubs, and sends directly to the other members and to the relays of every region. |
| Other frames | A member is a leaf of one column in its site, and repairs from that site first. If no relay there is reachable, the hubs send to it. |
| Readiness | It depends only on the regional scope. A stream may inherit a global watermark that it cannot reach until the failed site returns. |

The journal has the measurements.

## Repair

| A replica is | It gets |
|---|---|
| Missing a few batches | Those batches. Gossip or a later batch shows the gap, and any peer supplies them from its cache or its log. The wait before a fetch grows with the round trips in the region. |
| Missing over 64 batches of another region's stream | A **replay** of them, along a tree. |
| Missing a region's share of 7 bytes a key, or 64 MiB of it if that is more; behind by twice that amount in all; or behind every cache and log | A **state delta**: the keys that changed since its frontier, from one point-in-time snapshot. Of a large set, map or tally in memory, it has the changed parts. |
| At the same frontier as an idle peer, with another digest | An alarm, and a vote of the failure groups, since a join would spread the corruption. A replica without the most votes stops serving, and keeps its state. |

After a short cut, a whole region lacks the same batches. Its members form a tree for each origin, with their own origins as leaves. Only the root
fetches from the other region, and every other member from its parent, which answers as the batches arrive. A fetch is
answered in chunks of 256 KiB, with no round trip between them. The root requests up to four parts of a large backlog at once. A member whose parent fails asks any peer.

Replay pauses nothing, and waits only for eviction. Its bulk sections are joined after its transfer, oldest first, and do not count as growth. Meanwhile
acknowledgements cover nothing new from other regions, so that sessions need not wait.

For a state delta, the receiver pauses the regions in which it lags. Once it has every chunk, it adopts columns, writers and
stream positions for the regions in which the snapshot dominates its own frontier. Batches that arrive meanwhile are queued,
and replayed after it. Downloads from several sources overlap.

Only counters and writers need one point in time. The source scans those, and up to four **secondary sources** each scan a shard of
the other keys, once they have applied what the source had. If there is only one, the source scans half of those keys (version 6). What one replica scans is its **snapshot shard**. It starts with the feed
acknowledgements of its keys, and no key is installed before them. Sealable and triggered keyspaces come next.

A source offers its snapshot to the requester's whole region, or delegates to a faster member or a learner, and members pass the
offer on. Each chunk is compressed, and crosses to the region once, through the replica that owns its stripe. The offer names
the owners, among which are no slow replicas and no sources. Gossip also goes to unreachable relays, and the connections for a
repair are dialed throughout a partition, so all of them open at the heal.

A receiver rejects a source or a secondary source that would repeat most of its state, as one does that was rebuilt during the cut.
It requests only within a range after its oldest missing chunk, which the source still has. After 1 s without a chunk of a snapshot shard, it
asks other owners. If a secondary source fails, the receivers assign its shard to the source or another secondary source, and keep the other snapshot shards. Only the
failure of the source's own snapshot shard restarts the delta, without the replicas that failed. A slow scan sends empty chunks, and a slow receiver
empty requests, so that neither seems dead. A receiver that falls behind the caches of the owners repeats that snapshot shard alone.

Keys without counters are installed during the download, but only once the owners hold every chunk, and the receiver has the batches
of those keys that it will not adopt. Session tokens must cover them, so a second partition would otherwise leave every session at that
replica waiting. It waits 5 s at most for the next such batch, or abandons the delta after 10 s if the source's region is cut off. A starting replica with a
source in its region installs keys at once. Chunks that exceed `inbox_bytes` and cannot be installed yet wait in a temporary file. Counters are installed after
the download, and feeds deliver no event until that ends.

A worker thread shares each turn of a state delta with the engine thread. At a source, it compresses the chunks that the engine scans. At a
receiver, each thread joins a different keyspace, and both then decompress the chunks of the next turn.

A scan for another region goes before the source's own joins and download. Replicas that return to their region divide its
learners among themselves as sources, which scan for under half of their time while updates arrive, and for much less while those wait. A transfer cancels a
running checkpoint, but never two in a row.

If a region splits and both sides write, neither dominates. The minority cannot truncate its log, so the majority
replays the minority's batches, and then dominates. Every member of a minority, and of both sides of a tie, logs the batches of its region that it has applied since its
checkpoint, or writes a new one, so any survivor can supply them. The checkpoints of other regions keep the cached ones that finality has not passed, up to `minority_backlog_bytes`.

A replica that starts applies everything that its reachable peers had applied before it answers or accepts anything.

## Checkpoints and truncation

Two members of each region also write the entries of other regions to files of their own, just after applying them, in case that region is destroyed.

A replica logs only the streams that it holds. The rest reaches its disk through point-in-time checkpoints, taken while
updates continue. A holder truncates in three steps, so that some checkpoint always dominates every truncated batch of
its region: find what a majority of the region has checkpointed; read a majority's checkpoints again; wait until a
majority has checkpointed the join of those. A restarted replica counts toward these majorities only after it has caught
up with a member of every majority that it could have been part of. In a majority, each failure group has one vote, which
its **voters** share. All members together are a majority too.

A process that stops gracefully while its reachable peers are no majority leaves a **shutdown record** with them: its last frontier, and an unused
incarnation, which their new streams name. They return it only to the first process that asks. That one takes the incarnation, and votes
once it has reached the frontier, if its predecessor voted, and they are a majority with it. A process that is stopped while it catches up
finishes that first, within `shutdown_timeout_ms`.

Adding or removing a member changes no vote: an added one has none, and a removed one counts as unreachable. The region's first
available member then makes the running members the voters, with two catalog changes. Between those, a majority needs both the old
and the new voters, and such a majority checkpoints the join of its checkpoints. So no member change lets two majorities miss each other.
The side of the first voter wins a tie, unless the region has a **tie loser**, whose side loses. If a restart would cause a lost tie, such a change
makes a failed voter the tie loser: after 1 s if a failure group or several voters have failed, and otherwise after 10 s (version 6).

While its log is filling, a holder asks the eighth of its region with the oldest checkpoints for new ones, and all only when it is nearly full, or half full in a region of three.
A checkpoint that truncation or durability awaits gets a fixed share of the engine thread at any load. That share triples while the batches of
one origin grow from 70% to 90% of their limit. Any other checkpoint yields to received batches.

While a region is unreachable, a log of under 64 MiB is kept, because replay is then cheaper than a state delta.

A backup is the same kind of snapshot, pulled by a client after its source has caught up with every member that answers.
If a stream cannot be closed, the source reads its last batches from the holders' logs, and adds the keys that they change.
A restarted holder may have an old disk, so its log counts only together with that of the origin or mirror that committed with it. To
know those streams, each process asks the other failure groups of its region once.
In a restored cluster, the data counts as the first batch of each region's genesis stream. Finality stays at the backup's
watermarks until `replica accept-loss` has filled a built-in key, and has recorded in the catalog that the key is final.

## The catalog

The schema and the members change through a sequence of decisions, each of which is the final value of a built-in
`slots(1)` key. Two concurrent proposals end in a conflict, which decides nothing, and both proposers plan again. A
replica handles a peer's message only once it has that peer's catalog version.

In a cluster with a spanning region, one such decision moves the catalog there. That region alone then decides each
version, so additions succeed while a site is unreachable. A change that finishes a barrier, deletes keys, adds a race to an ordinary keyspace or activates a wire version first waits for
a new global key to become final. Only a spanning origin knows that its schema is current, so other replicas probe one before they reject an unknown name.
Versions are global again once the loss of every spanning member is accepted. The journal has the reasons.

The catalog also activates wire versions. Each message names its version, and a replica sends the active one, so
two releases can run together. One that learns of a version beyond its own stops.

Some changes need a **barrier**: every update that any replica validated under the earlier catalog must be applied. Each
member syncs the catalog and reports the streams that it holds, counted or not. A stream starts with an empty batch, so a
mirror either reports it or has given its origin the catalog. A barrier starts again if a reported stream is still unknown 3 s
after the last report, since only a lost disk may have had it. A request without an answer also goes through each member that has
reported, in turn. The first member runs the barrier in the background, and then
proposes the change that completes the first:

- A group without backfill starts as inactive. Meanwhile each update **marks** its key, unless that has fired. An unmarked key
  that has fired is an old event, and every member acknowledges those before it reports. The group is activated once every member has checkpointed those acknowledgements.
- `schema seal` records a request, which stops updates wherever it arrives, even in a partition. Its first change makes that permanent. Its second change names a frontier, and makes every key final at a replica that has reached it.
- A race on an existing ordinary keyspace is **unconfirmed** until a barrier has ended, and its `schema apply` waits for that. A spanning keyspace needs none, because
  its origins have the proposal, and defer its updates until the decision.
- A keyspace with groups first refuses updates. It is then retired if every event is acknowledged, and reopened otherwise.
- `schema move` first refuses updates, and copies the keys. It retires the source once two failure groups of every region have checkpointed
  a frontier at which finality has passed the copy. A counter's total goes to a column that is not that of the destination's home, and that every state delta joins.
- `remove-region` first makes that region refuse updates. Its request runs the barrier, and the second change names a frontier. The members
  then close their streams without a successor, and are removed once two failure groups of another region have checkpointed those.

Removing a replica is not a catalog change, because it must work while seals are stuck. If removed holders make a quorum
impossible, every remaining member of the cluster votes on the `Close` instead, each for the batches that are on its disk.
They also do so if two holders have lost their logs, which an incarnation shows by naming its log and its start. That `Close` is marked, and its stream
limits finality as if it were open. Keys that closed above that limit accept updates, until `accept-loss` fills a catalog key for the stream. The limit ends once that key is final.

A keyspace that is being sealed accepts such updates too, while its origin knows that the next catalog change finishes no seal.

If two members lose their logs together, an empty **loss record** stream is closed in place of any that only they knew. Together means that a third member
found both unreachable, or was down, and that neither has copied the other since. After each loss, a member fills a catalog key, which outdates the earlier copies of its record of those logs. A starting replica copies from other regions only once
another failure group of its own has told it the removals. A removed replica learns of that in the peer handshake.

In a region that is left with two failure groups, streams have two holders, and a `Close` needs the logs of both.
A region that is left with one failure group refuses updates, but commits heartbeats and catalog changes on one disk, so
that seals continue elsewhere and replacements can be added.

## After a loss

The survivors of two lost disks reach one frontier and one state. Each rule needs every member.

| What was lost | Rule |
|---|---|
| Batches of a decided `Close` | A shorter one supersedes it, if holders have new logs, or no witness has those batches after 2 s. So after a forced promise, a replica applies a batch only once some member has it on disk. |
| Every record of a stream that a batch or the catalog names | Once no member knows it, it gets a lossy `Close` without a ballot. |
| The `Close` of a genesis stream | If a surviving batch proves the start, all members decide it again. |
| Batches whose keys a state delta has brought | That replica adds a **recovery dependency**, a stream whose one batch none can supply, so its peers join those keys by a state delta. The lossy `Close` admits the recovery dependency, so finality waits for that. |
| Batches on both sides of two states | The region refuses updates while the first member merges the two. Each side's counters get the other's increments from the batches that still exist, and the greater sum is taken. The others adopt the result. If both sides lack batches, the excess of one becomes stale. |
| Batches of three states, of which each has a part of both others | The third adds a **merge dependency**, a stream that none can supply, so that it is merged too before it adopts a result. |
