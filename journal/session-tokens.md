# Session tokens on the wire and in the client

## Problem

A token is a frontier with one position per stream: about 200 in the target cluster, all of which advance between two
replies. Every reply carries one and every query needs one. A single update is about 25 bytes, and a single answer is 1.

## Options

Measured with `codec_speed` (in `crates/protocol/examples`) on a loaded AMD EPYC virtual machine, for 200 streams. Times
are for both ends together, and are the range of the medians of four runs.

| Option | Bytes | Time | Used for |
|---|---|---|---|
| Checksummed base64url text | 2,966 | 5.6 to 6.4 us | `SESSION`, `AFTER`, export |
| Whole token in binary | 2,220 | not measured | The first token of a connection, and any change of the stream set |
| Signed change of each sequence | 203 | 1.2 to 1.5 us | Replies in general |
| One tag for "unchanged" | 1 | 64 to 67 ns, with the rest of the reply | Replies made in the same engine turn |
| No token in the request | 1 | not measured | Queries to the process that issued the token |

Changes are signed because replies to waiting queries overtake each other, so a token can be older than the previous one.
A bitmap of changed streams was not built: under load every stream changes, so it would only add 25 bytes.

## Decisions

**The client, not the server, decides to omit the token.** The alternative was a tag that means "the token of your last
reply". It is ambiguous while replies are in flight. The issuer is not: it names a process whose state covers the token,
a socket never changes its process, and a process's state never moves backward. A new connection has no known issuer, so
its first query always carries the token. That also covers a replica that restarted from an old disk at the same address.

**A query's reply advances the session; it does not just replace or join it.** Replacing is wrong if another call
finished while the query was in flight. Joining is correct but never drops a retired stream, and under load some call
always finishes in between. `SessionToken::advance` keeps only the positions that moved after the query was sent.

**Queries are batched within one session only.** One request has one token. With a joined token, one session that is
ahead of the replica would make every other session's query wait, and then fail with `LAGGING`. Updates carry no token,
so they are batched across sessions.

**`NEVER` is not nested in `[result, token]`.** redis-py returns a nested error as an exception object instead of
raising it, and that object is truthy, so `if result:` would pay the prize. Dropping the token would let the next read
go back to "not yet known". So the error stays at the top level, and the token is its last word.

## Mistakes

- The first version ignored the token of a request that failed as a whole. The replica reports a batch whose updates are
  all `SEALED` that way, so a session could see `SEALED` and then read the key as pending elsewhere. Found by reading the
  replica's code. The session now joins the token of every error that reveals state.
- A session that only writes grew by one position for every stream that ever closed. Replacing the token when the issuer
  is the same does not help, because streams close at failovers, which is when the issuer changes. The client now sends
  an empty query in the background once its token has 32 more streams than a reply.
- A lagging replica holds a waiting query for its whole wait, so the client never failed over. It now first sends the
  query with no wait, unless the connection is known to cover the session.
- With the issuer comparison deliberately broken, all of the first 29 client tests passed: none sent a foreign token on
  a connection that had already answered a query. One does now.
