# Redelivered wins

**Problem.** A repetition [needs two disks after its arrival](bugs/repetition_acknowledged_on_no_disk.md), so each redelivered win was logged, broadcast and joined again, as an urgent update.
One consumer with 150,000 of them in flight made [other clients miss prizes](real-packets.md).

## Options

| Option | Verdict |
|---|---|
| A fair queue by connection | Not built. That consumer has 300 connections, each slower than those of the other clients. |
| A fair queue by access token | Not built. It needs a token for each client, and does not reduce the work of the other replicas. |
| Audit for every contained update | Not built. Most new wins of `tally(100)` go to full tallies, and would wait for a round trip to every region. |
| Only limit the rate of their records | Chosen for what cannot be confirmed. Alone it would allow 25,000 a second at each origin. |
| **Audit in every region, for a flood only** | Chosen. It adds two messages, and reuses the audit of repeated increments. |

## The rule

A tally does not record the region of an event, so a **copy check** covers everything that the origin has applied. It begins after the lookups. The origin audits its own region, and sends each other region
its frontier of that region. A member there waits until it has applied that frontier, audits, and confirms. The model `repetitions` has a counterexample for an audit that does not wait for the frontier.

The token of the acknowledgement covers the whole store, and so the original. During a replay it would not, so nothing is confirmed then. Keyspaces with a race, a move or an inactive group are exempt,
and so is every keyspace while lost updates can be replayed, because a repetition has other effects there.

Which requests take this path is only policy. A request counts as redelivered if its first 16 updates are contained events, of which two are stored and not merely absorbed by a cap.
Up to 10,000 such events a second are still logged at once, so ordinary retries are as fast as before.

## Result

`measure_network.py redelivery` on eight idle cores: two regions of three, 100,000 other updates a second, and builds without link-time optimization. Each column is one run. Cells are the prize p99 in ms, and the consumer's rate.

| In flight | Before | Only the copy check | And the cold keys and the paced log |
|---|---|---|---|
| None | 18 | 19 | 17 |
| 3,000 | | 18; 30,000/s | 16; 30,000/s |
| 30,000 | | 92; 649,000/s | **17;** 76,000/s |
| 150,000 | 3.4% missed; 168 Mbit/s | 1.5% missed; 97 Mbit/s | **21, and none missed;** 298,000/s; 29 Mbit/s |

In the last cell, seals took 124 ms against 119, and no update of any client was refused. The target was twice the p99.
A second run, on three busy cores at 20,000 other updates a second, had 53 ms against 56, and seals of 250 against 199. Its consumer got only 73,000 a second, which is the rate of the paced log.
In that run, the history check failed only because the slowed consumer wrote for over 10 s after the load. The first had one violation too, and such a consumer. The scenario now lasts 20 s.

**Cost.** The consumer is slower: a request waits about 100 ms for its check, plus the longest round trip. Every request that starts with a win costs one more lookup.

## Wrong guess

I assumed that the originals are in memory. Routine eviction moves an idle tally's events to disk within about a minute, and validation logs a win of such a tally without reading them.
That is the probable reason for the middle column, whose first load passed and whose later ones were logged. The origin now loads four keys of such a request to tell, and then logs it at the limited rate.
New wins have cold keys too, so only about 2% of the time is open to such loads, until one finds a redelivery.

## Still open

- A flood of *new* wins, or of other repeated updates, is still refused for all clients alike.
- A tally from before release 0.3.0 has two event hashes. Its redeliveries are [neither confirmed nor paced](independent-check-redeliveries.md#finds).
- After the removal of a region, nobody can confirm its batches. Redeliveries then always take the paced log.
- The check has not run in a region with learners under real load, where each one asks all 40 members for a disk report.
