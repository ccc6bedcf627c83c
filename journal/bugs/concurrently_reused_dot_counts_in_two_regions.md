# A dot that is reused concurrently counts in two regions (a limit)

**Found** in the fix of [K51](reused_dot_counts_in_two_regions.md), of which it is the remainder.

**Symptom.** A client breaks the rule for dots, and sends two different increments under one. If their keyspaces have different home
regions, and neither region has applied the other's increment, both get `OK`. Each counts once.

**Cause.** Two regions decide about the sequences of one writer.

**Why no fix keeps the other promises.** Let eu issue a writer, let us learn of it, and then cut the two apart. Take three executions:

| Execution | The client sends | Promised reply |
|---|---|---|
| A | Sequence 2 to eu, for an ordinary counter | `OK`, since updates continue in a cut (G14, D5) |
| B | Sequence 2 to us, for a counter whose home is us, or that survives a region | `OK`, since any writer works for these, in any region |
| C | Both | At most one `OK` |

The client follows the manual in A and in B. No message crosses the cut, so eu cannot tell C from A, and us cannot tell C from B. Both therefore reply `OK` in C.
Neither can take that back after the heal, because an acknowledged increment counts (G6).

We checked the premises on real processes, with `home_region`: A and B each got `OK` during a cut, and so did both increments of C. After the heal, all six
replicas had counted each increment exactly once, and retries of both got `OK` and changed nothing. So each reply of C is true. Only the report of the client's
mistake is missing.

**Considered, and not built.** Each complete fix gives up A or B, and so refuses correct programs in order to diagnose a wrong one:

- A writer is valid for one home region. Then a program with one writer for all its counters fails without any fault. Binding it at its first use has the same effect.
- The writer's owner logs each dot before it is forwarded. Then B fails, also for the retry that settles an unknown increment of a dark region.

Comparing the dots of one request would make the script hold, but not the same two commands in separate requests.

**Tests.** `counters/concurrently_reused_dot_counts_in_two_regions`, which is expected to fail.
