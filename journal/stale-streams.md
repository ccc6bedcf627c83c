# Recognizing a token that implies a lost update

## Problem

A token omits retired streams, because the batch that retired them implies them. After two lost disks, that batch can survive while the
retired stream gets a shorter, lossy `Close`. The same position then means less than it did, and a
[session read past its own lost update](bugs/retired_stream_hides_session_loss.md).

## Options

Only the last was built. The others failed on paper.

| Option | Result |
|---|---|
| Tokens omit no stream | They grow without bound. |
| Tokens name every lossy `Close`, and a replica refuses those that lack one | The reply to the session's next update is joined into its token, and supplies the missing name. |
| A loss epoch in each token, joined by minimum | It ends every session of every region after any loss, although most have lost nothing. Libraries of 0.3.0 cannot parse the field, and their tokens stay unprotected. |
| The epoch as a position that counts down, so that old libraries join it correctly | Every token grows by about 10 bytes. A replica that is catching up issues an old epoch, which would end the session that joins it. |
| Never retire a stream with a lossy `Close`, so that any retirement of one precedes the loss | Each loss lengthens all tokens and gossip for good. |
| **The batch records that the stream which it retires was intact** | Chosen. |

## Design

Since wire version 6, `Control::retired` lists a stream twice if its origin knows of no loss in it. A replica that applies that batch after
a lossy `Close` of the stream knows that the batch precedes the loss. It marks the batch's own stream as **stale** from that sequence on. A stale stream is
not intact either, so the mark follows any chain of retirements. It is a function of the applied entries, and is part of checkpoints and state deltas.

Tokens name a stale stream under an alias. A stale position under the plain ID or the urgent alias can therefore only come from before the
loss, and is refused for good. A join keeps it, as it keeps any lost position.

- Tokens keep their format and size. Neither library changes, and a token that release 0.3.0 issued is checked like any other.
- A retirement takes up to 9 more bytes, once for each closed stream. A new field would have changed the pinned encoding of every batch.
- A stale stream is never forgotten, which costs about 300 bytes.
- Its origin had applied the lost `Close`, so that process has ended, and the stream is closed and retired within seconds. Until then the bulk queue
  treats it as closed, which spares the alias an urgent form.

## Limits

- A batch from before the activation of wire version 6 marks nothing.
- A session that saw the lost `Close` is refused even if the lossy one has kept every batch.
- One bit could not show a second loss. A [fingerprint](bugs/second_loss_hides_behind_retirement.md) has since replaced it.
