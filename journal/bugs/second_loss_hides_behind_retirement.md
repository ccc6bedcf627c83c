# A session could read past an update that a second loss or a rollback had dropped

**Found by** reading, as the limits of [stale streams](../stale-streams.md) and of [unverified closes](session_reads_past_rolled_back_update.md). Each needs three or four lost disks, or an undetectable rollback of two.

| The token | What the survivors then have | Why it counted as covered |
|---|---|---|
| Names a lossy `Close` | A second, shorter lossy `Close` | The alias has no length. |
| Implies a lossy stream through its retirement | The same | The batch recorded only that the stream was not intact. |
| Names a stale stream | A further loss in a stream that it has retired | A stream has one mark. |
| Implies a stream through its retirement | A shorter `Close` without a loss | Both count as intact. |

**Fix (version 6).** A retirement records a fingerprint instead of one bit: the length of the stream, and a hash of the losses that it implies. A token names the length of a lossy stream, and the
streams that a stale one has retired.

**Cost.** A retirement takes 1 to 10 more bytes. A token has one more position for each lossy stream until that is retired, which never happens in a destroyed region.

**Tests.** Three in `table/retirement.rs`. They build the stream tables directly. No test runs such a sequence on a cluster.

**Limit.** An undetectable rollback does not mark a stream again that an earlier loss has made stale, once that stream is retired. Such a rollback already [breaks every guarantee](../rollback-witnesses.md#what-has-no-fix) for the lost updates.
That needs two lost disks, and later two rolled-back ones. `token_is_refused_if_an_undetected_rollback_shortens_a_stream_that_a_stale_one_has_retired` is expected to fail.
The hash cannot cover the length of an intact stream, because replicas forget those at different times, and would then disagree on which streams are stale.
