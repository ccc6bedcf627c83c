# Pacing eviction and checkpoints

**Problem.** An [aged store](outage-and-overload-runs.md) refused updates at peak. A time series on a busy machine showed its throughput falling from about 1 million
updates a second to 0.1 million during each routine rotation of eviction, for up to 15 s. Every turn took three steps of it, and the next turn began at once.

A checkpoint raised the engine's load at peak from 60% to 85%. Under overload on an idle machine, seconds without one had 7 million updates, and the others 2.7 to 5.5.
Its pace counted steps, some of which only return a finished chunk.

| Change | Its own gain |
|---|---|
| Eviction below the threshold takes one step in 2 ms. | Not isolated. With it, the worst second of an aged store at peak had 1.5 million updates, on another machine. It still refused 2.5%, with 4 GiB and nearly continuous checkpoints. |
| A checkpoint gets a fifth of the engine's time, by a clock that the server supplies. That triples from 70% to 90% of the log, instead of from 60% to 80%. | Not isolated. See [the window](bulk-window.md). |
| A region of three asks all members for checkpoints from half of an origin's log. | Asking from 40%, at a slower pace, cut the largest lag of a replica from 5.2 to 1.5 million updates, and `backlogged` refusals from 75 to 25 million. One run each, on a busy machine. |

**Wrong guess.** Steps over tallies and rounds seemed to cost twice as much as those over counters. In a profile, both took about a fifth of the engine.
