# Many threads on the Python client

**Problem.** 64 threads reached 2,200 updates/s, and 64 asyncio tasks over 20,000. Each thread had its own connection and request.

One run of 1.5 s each with `benchmarks/measure_python_client.py`, on 12 reserved cores of a busy machine. Repetitions varied by 25%.

| Option | 64 threads, updates/s | CPU for each, µs |
|---|---|---|
| Before | 2,153 | 666 |
| 128 idle connections instead of 32 | 2,052 | 685 |
| Shared requests, behind 4 direct ones | 4,470 | 228 |
| Behind 2 | 4,621 | 217 |
| **Behind 1 (chosen)** | **5,500** | **169** |

The first guess, that reconnecting was the cost, was wrong. Two more ideas ran later, while the machine was slower:

- Waiting until a batch stops growing gave 4,600 updates/s against 1,691 before. That is the same ratio as the chosen design within the noise.
- Letting each thread wake the next halved the CPU of a bare wake-up in a probe, from 69 to 34 µs. In the client it gave 2,967 and 4,125
  updates/s against 3,851, and it needs a recovery for an interrupted thread.

Neither was kept. One wake-up for each update bounds threads near 15,000 updates/s, so batches and asyncio remain the fast paths.
