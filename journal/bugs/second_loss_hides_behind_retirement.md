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

**A rollback after a loss.** An undetected rollback did not mark a stream again that an earlier loss had made stale, so the stream that retired it was
not marked either. The hash could not cover the length of every intact stream, because replicas forget those at different times, and would then disagree on which
streams are stale. A batch that finds a retired stream shorter than its fingerprint now records that stream a second time, under the alias of its `Close`. The hash
covers the lengths of the streams that are recorded so. Both follow from the applied entries alone, since the length of an unverified `Close` outlives its stream.

That changes no format, and takes up to 18 bytes for each shortened stream. Release 0.4.0 computes another hash after an undetected rollback, so during an upgrade
such a rollback can end sessions that have lost nothing. The tests are `token_is_refused_if_an_undetected_rollback_shortens_a_stream_that_a_stale_one_has_retired`
and `replicas_agree_on_stale_streams_if_only_one_has_forgotten_a_shortened_stream`.

**Limit.** Until the stale stream is retired, which takes seconds, a token names it and the streams that it has retired. It omits one that its issuer has forgotten, which needs 64 newer
retired streams, and a checkpoint of a majority. If an undetected rollback then shortens that stream, while the stale one survives in a log, the token still counts as covered.
Keeping such a stream does not help, because it can be forgotten before the loss. A second stale alias would be unknown to release 0.4.0, and would leave the same gap for the next rollback.
Such a rollback already [breaks every guarantee](../rollback-witnesses.md#what-has-no-fix) for the lost updates.
`token_is_refused_if_its_issuer_has_forgotten_the_stream_that_a_rollback_shortens` is expected to fail.
