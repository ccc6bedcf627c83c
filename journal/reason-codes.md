# Reason codes

**Problem.** Both libraries decided by the start of a message whether a refusal retires a writer, and whether an update waits for seals. No message
could be reworded. At the memory limit, the engine also formatted three strings for each refused update, and was 99% busy while it applied 0.33 million updates a second.

| Option | Verdict |
|---|---|
| More error codes | Programs match `REFUSED` and `OVERLOADED`, and the libraries of 0.3.0 close the connection after an unknown code number. |
| The reason as the second word | Those libraries match the start of the message. They would take a new writer after each refusal of a key. |
| A new field, with a new version of `BATCH` and of three peer messages | It needs a negotiation, and stock clients need a text form anyway. |
| The reason at the end of the text, and a typed field in memory and in JSON | Chosen. A replica of 0.3.0 that forwards an update passes it on unchanged. |

The Rust library of 0.3.0 compares the whole text of the two errors that say that seals wait. With a suffix, it would retry those in another region. They therefore keep
their text, which is now part of the protocol, and decoders map it to `awaiting_finality`.

The reasons are the labels that `latchdb_refusals_total` already had. A refusal is now counted by the reason of its error.
A refusal that a whole keyspace can get no longer names the key, so it is a constant: the reply says which update it belongs to.

**Gain.** Three replicas shared one core of a busy machine at their memory limit, and 90% of the updates had new keys. In three alternating runs each, acknowledged updates
rose from 61, 64 and 58 thousand a second to 75, 70 and 78. The attempts that the queue or the backlog shed fell from 4.0, 3.2 and 3.5 million to 2.2, 1.1 and 0.8.
