# Honest replies

Stock clients took some replies to mean what they did not. A refused `MULTI` ran its body, `[nil, token]` passed a nil
test, and `MAX 1; SEAL; MAX 9` in one pipeline sealed as 9.

## Order in a pipeline

Updates commute, except with a `SEAL` or a `FILL` of the same key.

| Option | Result |
|---|---|
| The connection waits for each `SEAL` and `FILL` | Rejected on paper: a round of 64 slots takes 64 round trips, 5 s to a home region 80 ms away. |
| The same, but fills of different slots commute | A wrong guess. With slot 0 filled, `FILL 1; FILL 0 other` seals in one order and conflicts in the other. Only the origin knows which fill is the last. |
| The origin orders one request, and the connection orders conflicting requests | Chosen. Only an update after a closing one waits for another commit. A held request collects later updates, and a pipeline without `SEAL` or `FILL` hashes no key. |

Two things failed on the way:

- `INCRBY; SEAL; INCRBY` still counted both increments. The owner of the writer got the forwarded increment before the
  broadcast of the seal. A forwarded request now carries its sender's frontier, which its sealable updates wait for.
- `import` relied on one request being validated as a whole to dispute a last slot. It now sends concurrent fills.

## Transactions and `SADD`

Refusing `MULTI` leaves unread replies in go-redis. Replying `QUEUED` would give a truthy answer to another user of a pooled
connection. So `MULTI` succeeds, each command gets an error, and `EXEC` gets `EXECABORT`.

A true count of new members differs between replicas, and a constant 1 pays twice under `if sadd(..): pay()`. It is always 0.

## Unknown names

`LAGGING` for every unknown keyspace would turn a typing error into a request timeout. A replica with an admitted stream
and no pending catalog proposal has the newest schema, so only the others reply `LAGGING`.

## Waiting queries

`LAGGING` from an isolated replica would fail a client that has no other address, so it ends the wait early instead. Only
`BATCH` gets this: a stock client cannot continue the wait elsewhere.

Cancelling a query scanned three queues: closing a connection with 100,000 lagging queries stalled a replica for 5.7 s. With
lazy deletion, 400,000 still stalled it for 0.6 to 0.9 s, so cancellation is spread over turns. At 512 a turn, only
6,000 lagging queries were gone after 2 s, because each turn scans the rest. A turn now cancels an eighth. 200 clients that requested
large pages without reading caused a stall of 8.5 s and 7.9 GiB of memory. A separate queue and a budget for HTTP replies
left 2.8 s and 2.0 GiB, of which RESP alone caused 0.13 s, so large JSON replies are now built off the network threads.
Each figure is one run on a loaded machine.
