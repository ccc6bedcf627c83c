# Which finishers of a race have an order

Release 0.3.0 promised that the finishers of one pipeline rank in the order of their commands, and said that clocks matter only in a
partition. Both were false. Over a dozen fixes had each ordered one more pair of routes, and three scripts still failed. And without any fault,
[a finisher that was sent after another's `OK`](bugs/later_finisher_with_token_ranks_first.md), with its token, could rank first.

Release 0.4.0 added the order by token, and withdrew the order of a pipeline. That was a mistake: without any fault, a pipeline's second
finisher could take the first prize, and stock clients pipeline by themselves.

The rule now is: keys rank by their first claim, the same everywhere. A finisher that is sent with the token of an acknowledged one ranks
after it, and the acknowledged finishers of [one pipeline or request](#the-order-of-a-pipeline) rank in its order. Others are concurrent.

## The order by token

| Option | Outcome |
|---|---|
| Keep only the order of a pipeline, as 0.3.0 did | Rejected. A [lagging origin](bugs/lagging_origin_reorders_race_finishers.md) cannot tell which updates finish a key. And [n finishers of two writers](bugs/race_finishers_of_two_writers_are_refused.md) need 2n commits in sequence: 2,000 took 7 s with 252 failures, and 0.04 to 0.12 s without any order. |
| A better estimate of the network delay | Not built. It makes inversions rarer, and no estimate is exact on asymmetric routes. |
| A timestamp in the token, which the origin adopts | Not built. Nothing would wait, but tokens are not authenticated, and one wrong one would move every clock for good. |
| The origin applies the token before it logs a finisher | Chosen. An acknowledgement already awaits the key's claim, and a batch already has a greater timestamp than all that its origin has applied. |

## Updates that finish nothing

An origin that is behind a token cannot tell whether an event of a tally finishes its key, since the earlier events may be what it lacks.

| Option | Outcome |
|---|---|
| Only an update that finishes a key at the origin waits | Not built. A session that wins once in each of two regions would depend on clocks without any fault. |
| Every update to an open race waits for up to 2 s | Not built. A session that has written across a partition would wait 2 s for each update until the heal. |
| Every update that could finish a key waits, but only for a token that is likely to arrive | Chosen. A `MAX` below the threshold never waits. Nor does any update if the token's region is unreachable, or if a wait for that position has timed out. |

Safety does not depend on this wait: validation refuses a finisher whose token is not applied.

A request waits as a whole. Its reply would anyway, and single waiting increments would each leave a gap in their writer's window, which
[made writers expire](bugs/blocked_race_finishers_expire.md) before.

## One token for each update

Libraries and shared connections put the updates of many sessions into one request. With the join of their tokens, one session that has written
across a partition would make the replica refuse the finishers of all. One request for each token would end the sharing of commits. A request
therefore has runs of updates with one token each, which is `UpdateTokens`.

## What the first argument missed

"Every claim of the later key follows from its batch" is false for a state delta, which installs keys before it adopts their streams. The
`first_k` model shows that in 21,129 states, as the mutant `DeltaWithoutTimestamp`. Logging no claim during a repair would have refused finishers for
seconds after every partition. Instead, each message of a state delta has its source's highest timestamp, and the receiver's next batch exceeds it. With that, the
model holds in 7.4 million states of two replicas, and in 50,000 random executions of three.

Checkpoints store that timestamp. Without it, a replica that restarted with a part of a state delta relied on the clock of
its peers, and could [reorder finishers](bugs/restart_during_delta_reorders_finishers.md).

During a replay, an acknowledgement's token omits other regions, one of which may have logged the key's claim. The acknowledgement of a key
whose position is undecided now has the whole token. This was found by reading, and the model does not have it.

## Cost of the order by token

The change was expected to shrink the product. It removed 557 lines and added 1,101, with those for [pipelined seals](bugs/pipelined_seal_omits_unknown_increment.md),
because every interface and the forwards had to learn to carry tokens.

Three alternating runs of `client_speed` and `redis-benchmark`, with three replicas on four cores of a machine whose load average was 70 to 110. The
counters have an open race. That load hides any difference below about 20%, so the lower rate of `MAX` batches needs a repetition on an idle machine.

| Measurement | Before | After |
|---|---|---|
| Batches of increments, in millions a second | 1.46 to 1.79 | 1.80 to 2.35 |
| Batches of `MAX`, in millions a second | 2.71 to 3.00 | 2.11 to 2.61 |
| The same with a session for each task | 1.83 to 2.80 | 2.21 to 2.37 |
| Client CPU for a single increment of one session | 1,048 to 1,121 ns | 1,087 to 1,247 ns |
| Single increments of 8,192 sessions, in thousands a second | 401 to 493 | 434 to 503 |
| CPU of all replicas for a pipelined `MAX` | 1,578 to 1,910 ns | 1,415 to 1,645 ns |

## The order of a pipeline

Any origin claimed a key after it had applied the finisher, with its own timestamp, so the rank depended on the route. Release 0.3.0 ordered
pairs of routes. Now one origin finds the finishers of a request, and each claim is in the batch of its finisher, so no other origin claims that key.

1. A connection has one request in flight for each keyspace with an undecided race. The replica reports when the race updates of a request have their
   outcomes, so a late update that waits for seals [holds no finisher](bugs/race_hold_changes_winner.md).
2. The origin applies the request to copies of its keys. That works for every type, and replaces the sums and member counts of 0.3.0. It comes after
   the wait for the token, which solves the [lagging origin](bugs/lagging_origin_reorders_race_finishers.md). The receiver of a forward also waits for what
   its sender has applied, which orders the requests of a connection whose updates have other tokens, or none.
3. An update that is postponed, or whose key is cold, blocks the later finishers. The updates of a finishing key at other owners commit before its finisher, or after it.
   Those [keep their ranks](bugs/divided_finishers_commit_one_by_one.md), since [any of them can be the finisher](bugs/failed_finisher_lets_later_key_win.md).
   The keys that await a claim [get it first](bugs/pipelined_finisher_passes_unclaimed_keys.md).
4. Only a writer's owner logs its increments, so the finishers of one request can need several origins:

| Option | Outcome |
|---|---|
| One owner's run of finishers at a time | Used until wire version 7 is active, since a forward has no rank before. n alternations take n commits in sequence, and what is left after 3.5 s is refused. |
| All owners log claims with one timestamp, a few round trips ahead | Not built. An owner must refuse a finisher that arrives later, and every reply waits for that time. No margin is both short and safe on a busy machine. |
| A record that keeps other origins from claiming a key | Not built. Checkpoints, state deltas and moves would have to carry it. |
| Provisional claims 2 s ahead, which the first origin confirms | Chosen. Replicas already keep the lowest claim of a key, so no stored format changes. It takes two commits, as a single finisher does. If the first origin fails, the provisional claims are in order too. |

The `first_k` model holds in 7.5 million states of two replicas, and in 100,000 random executions of three. Its mutants show four rules that the design needs. An owner logs a
provisional claim even if the race looks full. It refuses a rank below its batch. The confirmation waits for every owner. And no update is acknowledged while its key's claim
is provisional, since a finisher with that token could rank first.

2,000 finishers that alternate between two owners took 0.48 s in one run on a machine with a load average of about 60, with no failure.

### Limits and costs

- The origin cannot know of an earlier update that is outside the token. A key that finishes only with such an update ranks by the time at which they meet.
- A finisher that fails ranks by its retry, also if a library makes that. Two copies of one request at two replicas can mix their ranks, so the Rust library does
  not hedge a request whose updates of one keyspace can go to several origins.
- While a race is undecided, a connection's updates of its keyspace wait for the previous request, which can double their latency. Each key of such a request is copied once.
  Neither cost was measured.
- Before wire version 7, a [forwarded late update](bugs/late_update_after_forwarded_seal_changes_winner.md) whose key is not closed at its sender holds the connection's later race updates for up to 3.5 s.
- If an origin fails between its forwards and their confirmation, the updates of those keys wait for up to 2 s, and other finishers can rank before them.
