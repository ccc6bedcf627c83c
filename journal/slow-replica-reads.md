# Reads at a slow replica

**Problem.** On 200 machines, queries had a p99 of 0.3 to 2 s, several times that of prizes. A machine that is briefly short of CPU queues bulk sections: in one trace, a tenth of them waited over 244 ms.
An answer other than yes waits for the sections that its session covers, and a session that writes covers all that its origin has applied.

The Rust library should have left such a replica, but did not. Its hedge delay grows with the latency, hedges are limited to 5%, and only a silent replica counts as stalled.
The p99 of all queries was therefore the backlog of the slowest machines.

| Option | Verdict |
|---|---|
| **Reads follow a hedge that wins by far** | Chosen. While the mean exceeds 30 ms, one read in 250 ms is hedged after 15. If it beats that mean by 15 ms, reads go there for 5 s. |
| Leave any replica whose mean is high | Not built. A backlog of the whole region, or large pages, would move every client for nothing. |
| **A backlog gets as much of the engine's time as it has waited,** up to 8 ms a turn | Chosen. A turn joined at most 128 KiB, even if the rest of it took 20 ms. Its own gain is not measured. |
| An acknowledgement covers nothing from other regions, as [during a replay](urgent-first.md) | Not built, and the next step. It would also help stock clients. Such tokens have no issuer, so every waiting query would need a probe. |

## Result

Three origins and a learner at 400,000 updates a second, on three cores of a busy machine. Nine processes took the learner's core for 1.5 s in every 3. The runs alternated, and only the generator's library differed.

| Query p99, ms | Three runs |
|---|---|
| Before | 198; 293; 189 |
| After | 165; 28; 55 |

With a milder disturbance, which caused no backlog, nine replicas had 15 to 17 ms with either library. The change has not run on 200 machines, where the target is 60 ms. The Python library does not hedge, and is unchanged.
