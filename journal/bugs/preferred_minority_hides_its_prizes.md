# A sink that listed the minority of a split region first left its prizes unpaid

**Found by** an independent tester (a model), as a gap in [an earlier fix](split_region_hides_prizes.md).

**Symptom.** A sink lists eu-4 and then eu-1. The region splits into writable halves, of which that of eu-4 is the minority. A prize at eu-4 arrived after 11, 45 and 56 s in
three runs, and not within 130 s in two others, while `/health` replied 200. With the opposite order it takes 11 s.

**Cause.** `check_preferred_coverage` in `crates/connect/src/sink/replica_scanner.rs` assumes that the reader uses the replica that answers a new session. The minority replies
`LAGGING` to an empty feed, so the reader's session moves to the majority, and its token keeps it there. A new session still goes to eu-4 unless that has a penalty, and
covers the scanner's token. The scanner then skips the event, which no reader sees. It delivers only if both of its checks fall into a penalty, and the two timers can stay in phase.

**Fix.** Each reader and watcher records its session token before each query, in `ReaderTokens`. The scanner's check uses a session that continues from
that token, so it reaches the same part of the region.

**Cost.** One export of a token for each page of a feed.

**Test.** `connectors/preferred_minority_hides_its_prizes`.
