# A second cut just after a state delta blocked every session of a region

**Found by** an independent tester (a model).

**Symptom.** Every query with a token got `LAGGING`, even a new session's read of its own update, until the second cut ended.

**Cause.** A delta has keys of every region, and tokens cover them. The receiver adopted only the regions in which it was far behind, and was cut
off again before it had fetched the smaller backlog of another.

**Fix.** A serving replica installs nothing until it can reach every position of the delta without another region: each is applied, adopted from
a snapshot that is in its region, or queued. If those entries stop arriving for 5 s while the source's region answers, it installs as before. If
that region is cut off, it abandons the delta after 10 s.

A first version also waited while the inbox was full or another delta had no source. Regions then waited for each other, and one simulated
schedule of five regions did not converge in 10 s. In those two cases the delta is now installed at once, and a second cut can still block sessions.

**Cost.** The installation waits for the replay of the small backlogs, and for a concurrent download whose keys it has too.

**Limits.** Leaving the positions of a delta out of tokens would let reads move backward. Giving such a token an issuer would too: a client would take it to
cover the token of a replica that has applied those batches completely. [A delta of over `inbox_bytes`](second_cut_during_large_delta_blocks_sessions.md) has its own fix.

**Tests.** `repair/second_cut_blocks_all_sessions` and `second_cut_after_a_delta_with_keys_of_a_third_region_blocks_no_session`.
