# Bugs in the replication protocol, and what found them

Of the first 1,000 simulated schedules, 24 failed. "Rate" is the share of
schedules that failed at the time. A check name is that of the simulator; "review" means reading the code, usually while
tracing another failure.

## Wrong answers and lost updates

| Bug | Found by | Fix |
|---|---|---|
| A state delta brings keys from every region, but counter columns only from some, so the token made afterwards covers more than the state holds. It still named its issuer. A client replaced another replica's token with it, was served without a comparison, and read 777 after 844. | `monotonic_reads`, 1 in 85,000. It needed two concurrent queries of one session at two replicas, one of them just after a delta. | Such a token has no issuer. The new check `unjustified_issuer` finds the same bug in the third schedule. |
| A forwarded update that was answered `SEALED` did not wait for the home region's frontier, so the session then read the key as pending. | Review, prompted by `monotonic_reads` failures whose first cause was a simulated client that dropped the token of a failed request. | `SEALED` waits like an acknowledgement. |
| After two failure groups were declared destroyed, the forced close committed batches that only the survivor stored, and they were acknowledged. | `single_copy`, 4 in 1,000 | They are answered `UNKNOWN`. |
| A fetch for a retired stream claimed that everything received so far was committed, the `Close` included. A holder could then apply the discarded batch at the sequence of the `Close`. | Review of a `not_ready` trace: `committed: 6` for a stream of 5 batches | That fetch no longer exists. |
| A forced close promised a length that was applied in memory only, or merely known to be committed. After a power loss nobody could supply the batches. | Review | The promise waits for a checkpoint, and covers only what is on disk. |
| My fix for the previous bug took the longest contiguous log. Two mirrors can each miss batches that the other has, so it could drop an acknowledged batch. | Review, before any schedule reached it | The proposer merges the reported batches. |
| A duplicate of a forwarded request was handled again if either process had restarted. One copy could be refused while the other took effect. | Review. TCP never duplicates, but the replica's contract allows it. | A forward names its target's incarnation, and is deduplicated for each sender process. |

## Stalls

| Bug | Found by | Fix |
|---|---|---|
| A restarted mirror refuses batches. Until the next probe, the origin answered each refusal with a new stream that named the old process again: 380 generations in four seconds. | The traces of `not_ready` failures | The refusal carries the incarnation, and resets the failure detector. |
| Missing retired streams were found one batch at a time, at a round trip and a grace period for each link, and had no supplier if the blocked stream was the replica's own. | `not_ready` and `not_converged`, 13 in 1,000 | Gossip replies name every retired stream that the requester lacks. |
| Truncation needs the checkpoints of a majority, but only a replica whose own log was large hurried. A busy origin refused updates for up to two minutes. | `not_ready`, 3 in 1,000 | The checkpoint query says that it is urgent. |
| With one failure group left in a region, nothing could commit, not even the catalog change that adds replacements. Seals stalled in every region. | `replacement_stalled`, 3 in 1,000 | Such a region commits heartbeats and catalog changes on one disk, and refuses client updates. |
| The last survivor of a region could not catch up after a restart, and refused `declare-destroyed` because it was catching up. | `removal_stalled`, 2 in 3,500 | The command needs only the failure detector. |
| A `Fetch`, or a `Close` that did not fit the inbox, committed logged batches without scheduling their stream. Repair saw no gap, and they were never applied. | `not_converged`, 2 in 3,000 | Both schedule the stream. |
| A forced `Prepare` froze a stream whose `Close` was already queued, and would not arrive again. | `not_converged`, 1 in 200,000 | The queued `Close` is logged. |
| That fix repeated the bug before it: it logged the `Close` and did not schedule the stream. | `session_not_served`, 1 in 50,000 | It schedules the stream. |
| With failure groups of 2, 1 and 1 replicas, losing the large one left a minority, which soon refused all updates. | `not_ready`, 2 in 10,000 | Each failure group has one vote. |
| A mirror with a full log was named like an unreachable one, so its vote was never certain. One more failure left the stream open for good. | `seals_stalled`, 2 in 10,000 | It is named by its incarnation. |
| With `inbox_bytes` below the state delta threshold, a full inbox took one entry for each round trip. | `not_converged`, 1 in 6,000 | A backlog that does not fit takes a state delta. |
| Two replicas that were cut off admitted each other's uncounted streams without end, until their logs were full. | `not_quiet`, 1 in 3,000. I added the check after a local cluster was seen using a full core during a partition; I did not confirm that this was the cause. | Only a counted stream admits. |
| An isolated origin appended retirements that could not commit. | `not_quiet`, 1 in 50,000 | It waits for a mirror. |
| A deferred update was queued again behind a younger one, and missed its reply deadline. | `late_reply`, 1 in 85,000 | The queue stays in order of arrival. |
| One fetch to a failed origin in another region blocked its gap for 1.5 s, although a local peer had the batch by then. | `seals_stalled`, 1 in 480,000 | Local peers are asked meanwhile. |
| A mirror that was unreachable when a stream opened counted as restarted, even if it was only cut off. When it returned and the origin was cut off next, seals stalled with one replica unreachable. | A fault test on real processes, 10 runs in 12. The simulator missed it, because it expected progress only after every fault had ended, or after one failure of a healthy cluster. | The stream names the last known incarnation. The simulator has a round of two successive isolations. |
| A bit flip destroyed the first record of a stream that no peer knew. Without its descriptor the stream was never closed, and its log segment never deleted. | `log_not_truncated`, 1 in a million | Every record carries the descriptor until a batch commits. |
| An origin's own empty batches were exempt from the log limit. | `unbounded_log`, 1 in a million | They stop at one and a half times the limit. |
| A region with one failure group could never truncate. With the previous fix its heartbeats then stopped for good, and with them the change that adds replacements. | `replacement_stalled`, 1 in 720,000 | Its truncation quorum needs no second failure group. |
| A fetch whose reply did not fit the inbox was repeated at once, and each duplicated reply started another such loop. | One schedule in 720,000 never ended, and had grown to 12 GB. The check `message_storm` now reports it in a second. | Such a fetch waits for its timeout. |
| After a restart, a holder had a batch in its log and its checkpoint, but no record that it was committed. It answered a fetch as if the batch were evicted, and was not asked again. | `not_converged`, 1 in a million (seed 2763503 at `060a433`) | An applied batch counts as committed. A unit test reproduces it. |
| In a split region, two replicas each lacked a batch that the other had evicted, so their watermarks stayed apart. The higher one closed the other's stream for lagging, and a third, as low as the second, admitted its next one: 45 generations in 15 s. | `not_quiet`, 1 in a million (seed 4500245 at `2173a61`) | A sponsor requires the highest watermark that a reachable replica of its region has shown, in both scopes. |
| After a failed sync, a mirror is a new incarnation that cannot vote for 1 s. No working mirror could replace it, so the origin kept its stream, and losing the third holder in that second left it without a quorum. | `seals_stalled`, 1 in a million (seed 2565220 at `060a433`) | The origin opens a stream that names the new incarnation. Failed retries keep that incarnation. |
| A session waited 2 s for one lost batch, and got `LAGGING`. With slow timers, gossip took 0.9 s to show the gap, and the replica then left the fetch to a relay for 1 s. | `final_read_failed`, 1 in a million (seed 4382500 at `2173a61`) | After 300 ms, a waiting session fetches from the origin. |
| Every start logs the catalog again, under the same version. Only older versions were obsolete, so each start kept one more log segment, and a corrupt one raised its alarm at every restart. | Real machines | A rewritten record releases the earlier segments. |

The last four have scripted tests, each of which fails without its fix. Seeds 4500245 and 4382500 pass with the fixes
applied to their commit.

## Found by reading the interfaces

| Bug | Fix |
|---|---|
| `SESSION token` followed by `SESSION` returned the connection's older token, if the same process had issued both. A pooled client that exported it could then read backward at another replica. | The two are joined. |
| The reply to an update with `AFTER` dropped that token if neither had an issuer, as during a state delta. | Issuer 0 never counts as equal. |
| A hedged or failed-over `FEEDACK` got a permanent `ERR` from a replica that had not seen the crossing. | `LAGGING`, unless the key is final. Waiting at the replica was rejected: no wait covers a partition. |
| Three copies of new data directories started a second history, and nothing showed it. | Each peer message carries 4 bytes per region that identify its genesis `Close`. |
| In the Rust client, an update with an unreachable home region held all calls of its request until the timeout. | Single calls are batched by keyspace. |

## Found after the release check

Each has a test that fails without its fix.

| Bug | Found by | Fix |
|---|---|---|
| A schema request remembered that it had acknowledged the old events, but not for which groups. If a concurrent request added a group without backfill meanwhile, the first activated that group too, and paid prizes were delivered again. | Review of `operations.rs`. The scripted test failed at its first delay. | The request keeps the names of the groups. |
| An import sent the two values of a disputed slot in different batches. If the first closed the round, the second got `SEALED`, and the round was final without its conflict. | Review, while testing every state of every type through an export | The rows of a slot that has several go last, in one request. |
| An import stopped at a key that was sealed without a value. In CSV it also refused an empty member, and white space at the end of a key or member. | The same test | Such a key is skipped. CSV has the texts in base64; a leading apostrophe was rejected, because it would change what older files mean. |
| A corrupt segment raised `log_corrupt` at every start until truncation deleted it, which takes a checkpoint of every replica that answers. | Real machines | Recovery rewrites the segment with its intact records. |
| 1,223 updates failed while three replicas of a region of 15 were gone. Each client of the load generator had exactly three addresses. The Rust client and the recorder use every address that they are given. | Real machines | The generator gives each client 16. |
| When their demotions ended together, the Python client tried every dead address in one request, at 2 s each. Five lost machines could fail requests again and again. | Review, for the previous bug | A retry prefers an address whose last attempt worked. |
| Seals waited while one holder's disk was full and another holder had restarted. | Real machines | The last of three votes needs no log. |
| Frames went to a dead relay or sender for 2.4 s. With `wide_area_copies = 1`, seals then took over 3 s. | `seals_stalled`, 2 in 12,000 | An overdue probe moves the frames. |
| After a failure group was lost, an origin replaced a dead mirror with one dead member of that group after another. | Local runs and the simulator | A replacement must have answered a recent probe. |
| Under overload, late probes caused closes, whose load made probes late. | Runs under overload | The failure timeout grows with the round trips. |
| After a restart, a forced promise could exceed the message limit. | Review | It omits the committed batches that are not applied. |
| A region took one state delta after another under load, and abandoned some. | Real machines | See [state deltas](state-deltas.md#one-delta-after-another). |
| A request whose replica had stalled waited 2 s if its hedges were briefly refused. | Reading, after a failure group was paused | The hedge is repeated. |
| A full inbox admitted the next entry of every paused stream, once paused regions had more room. | `unbounded_inbox`, seed 206131 | Only a stream that can apply it does. |
| A fetch from a failed replica in another region blocked further ones for 1.5 s, however small the gap. | The likely, unconfirmed cause of seals of 3.2 s after a failure group was killed. The slowest were in one remote region. | Only a large gap waits. In a scripted test, the slowest of 20 runs fell from 1.8 to 1.2 s. |

## Found by reading mechanisms in pairs

Each has a test that fails without its fix. Schedules add a region after a restore, and had found none of the first three.

| Bug | Mechanisms | Fix |
|---|---|---|
| A replica with the catalog and without the restored keys read every key of a sealed keyspace as final and empty. | Restore, `schema seal` | `FinishSeal` waits for the restored batch of every region. |
| Such a replica delivered an old event to a group without backfill. | Restore, activation | So does `ActivateGroup`. |
| A replica that had adopted only a counter's home region read it as final and 0. A restore puts each total into the first region's column. | Restore, state deltas, home regions | Finality needs the first region's restored batch. |
| An export had at most 300 positions of a race, because one step of maintenance decides no more. | Export, `first`, bounded steps | It finishes maintenance. |
| A later update marked an evicted tally whose event was old, because only its part in memory was evaluated. | Cold data, activation | The stub's total and the feed count too. The guarantees name what remains. |
| A barrier never accepted the alias of a lossy `Close`, which a replica reports while it installs a state delta. | Barriers, state deltas, lost logs | The alias is decided with its `Close`. |

For the first three, refusing to serve without the restored data was rejected: a replica can learn the catalog after it has begun to serve.

## Found and not fixed

- G2 is [missed](runs-before-0.4.0.md#convergence) after long partitions with 30 million keys on two-core machines.
- A restarted source knows no earlier epoch, so it sends its whole store to a requester that is behind its checkpoint.
- Up to every member of a large region [fetches the same batches](state-deltas.md#short-partitions-of-a-large-region) from another.
- If a start fails after it has rewritten a corrupt log segment, `log_corrupt` is never raised. From reading.
- An import in which the rows of one disputed slot exceed a request, about 4 MiB, fails on every attempt. From reading.
- Overload of the network, as opposed to the joins, can end in [timeouts and closes](broadcast.md#overload-of-the-network).
  Local runs now have 189 closes instead of 4,849. On real machines, 1,000 replicas now carry their load; the TLS load was not repeated.
- A replica with an empty disk, whose configuration names no living peer, cannot rejoin: it rejects the replicas that
  replaced them. It needs a current join catalog, which the simulated operator supplies. To learn the catalog from a
  stranger, the handshake would have to accept any certificate of the cluster, a removed replica's included, and the stranger
  would have to push the catalog, since the replica has no address to ask. I judged that worse than copying one file.
- A session whose token covers batches that were lost with two destroyed disks gets `LAGGING` for good, because serving it
  would move its reads backward. A position beyond a stream's `Close` proves the loss, and the error now says so at once.
  An earlier version of this entry claimed that such a session is never served an older state. That is wrong if it saw only
  one lost batch: the `Close` takes that batch's sequence number, and a token cannot tell the two apart.

## Failures that were the simulator's

Each of these changed a check or a scenario. The next section reviews them.

| Failure | Why it was not a bug | Change |
|---|---|---|
| Seals took over 3 s after an outage, with a 60 KB log or a 1 KB state delta threshold. | Heartbeats alone exceed such limits. The 3 s are promised for the defaults. | Timed schedules keep the default limits. All others still shrink them. |
| A batch was applied beyond a forced `Close`. | Only the destroyed replicas had applied it, which is the loss that the operator accepts. | Before more than one failure group is lost, the frontiers become equal. That still failed 4 times in a million, through a late empty batch, so the equal frontier must now be checkpointed as well. |
| A partitioned replica kept sending fetches. | It knew of an entry on the other side. | During a partition, only logged batches count as activity. |
| A restarted replica held more than the log limit. | Segments are deleted whole, and deleted ones may return after a power loss. | The bound starts at what the process replayed. |
| A feed scan never ended. | The client moved to another replica for every page, and a cursor restarts there. | It moves for one page in ten. |
| A removal never succeeded in five regions. | The operator asked replicas of other regions. | It asks the right region. |
| None, but the timing of seals counted repeated answers of one replica, and could have hidden a slow one. | | It waits for each replica. The 3 s were measured again. |
| A final read got `OVERLOADED`. | `max_waiting_requests` was as low as 1. | The reply is allowed. |

## Review of changed checks

A model that wrote none of these changes read each diff against the [guarantees](../docs/guarantees.md). It did not
reproduce the original failures. No change hides a wrong answer within the fault model, but several narrowed a test
around a limit of the product. Those limits are now in the guarantees or the manual.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Timed schedules keep the default limits | Yes. The 3 s concern the defaults. | Yes for the defaults. Small limits keep every safety check and the 10 s after a heal. |
| Timed schedules keep two relays | **No.** `wide_area_copies = 1` is a valid setting, and seals really stalled for over 3 s. | It was not. The stall is now fixed, and timed schedules draw one relay again. |
| Survivors checkpoint before two failure groups or a region are destroyed | Yes, the loss is outside the fault model. But the guarantees understated it: a batch that a survivor has applied, and answered from, is lost if the survivor crashes before its checkpoint. | Within the fault model. No schedule tests that survivors agree after a real loss. |
| Fetches do not count during a partition | Yes. They fill no log. | Yes. They count again after the heal, and `message_storm` bounds them. |
| The log bound starts at what was replayed | Yes. | Nearly. Growth of up to 64 entries for each restart would pass. `log_not_truncated` still requires an empty log when idle. |
| A feed scan moves for one page in ten | Yes. A cursor is documented to restart at another replica. | Yes. A consumer that moves for every page must acknowledge events to make progress. |
| Removals go to the right region | Yes. Other regions refuse by design, and say so. | Yes. |
| Seals are timed at each replica | Yes, too weak. | Stricter. |
| A final read may get `OVERLOADED` | Yes, with a small `max_waiting_requests`. | It was not: every schedule allowed the reply. Now only those with a small limit do. |
| The rollback of every disk always loses a seal | Yes. The required violation depended on a random `SEAL`. | Yes. The assertions are the same. |
| Two partitions last until 6,000 updates are acknowledged | Yes. They asserted a state delta without producing the backlog for one. | Yes. The old duration is the minimum. The same commit lowered the cache and the delta threshold of all fault tests to 16 KiB, so they repair more by delta and less by fetch. |
| `PROGRESS` on a `max` in the checker | Yes. It accepted 0, which is no lower bound of a negative or unwritten `max`. | Not at first: a 0 on a `max` needed no justification, and any type could answer nil. `0d34be8` closed both gaps, with a planted test. |
| `FEEDACK` of an unseen event expects `LAGGING` | Yes. `ERR` was permanent for a valid request. | Yes. The request is still refused, and a new test requires `ERR` for a final key. A wrong key that is not final is now retried until the client gives up. |

The history has four more changes that the previous section omits.

| Change | Verdict |
|---|---|
| `e848d6a`: simulated clients join the token of every update response | Too broad. Real clients join only a token that acknowledges or reveals state, so the extra joins could hide a violation of G4. The simulator now follows their rule. |
| `d0c8d80`: `single_copy` exempts a stream with two destroyed holders | Needed, since such batches are applied by design. It was weaker, because no check required that they are answered `UNKNOWN`. A scripted test now does. |
| `04da57c`: the operator refreshes the survivors' join catalog | It avoids a real limit, listed under "Found and not fixed". The guarantees had promised that an empty disk needs no operator. |
| `123e24e`: the mutation `forward_twice` was dropped | No schedule detects it, so that fix is untested, as [the simulator's journal](simulator.md) says. |

These changes came with urgent sections, shared state deltas, cold data and races.

| Change | Verdict |
|---|---|
| `feb037d`: no start and no retry of a removal outlives its round | As strict. It changes which faults a round has, and no check. |
| A key of a race with a lost update counts as a possible winner | Needed, since a claim can outlive its key's updates. After a destruction that may lose updates it covers every key so far, so only the positions of those are checked, not their delivery. |
| A block of a ranking has up to 16,384 members | That is the new limit. The member counts were still those around the old one, and now follow it. |
| Keepalives and stripe owners include assistants | As strict, and stricter. |
| The buffer of a state delta is tested between regions | It left local transfers untested. Both are tested now. |
| Reordered shares needed 3 deltas instead of 6 | Weaker. The test now repeats its partition until it has 6. |
| `frontier_regressed` looks streams up by ID | It missed a stream that left the table. Such a stream must now be forgotten. |
| A flipped bit in a cold file deletes that file | Schedules thus never read a damaged block. Only scripted tests do. |
