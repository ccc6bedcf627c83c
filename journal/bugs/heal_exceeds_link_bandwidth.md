# A heal can take over 10 s (K40, K41; open)

**Found by** the project's measurements: 9.4 s after a cut of 5 minutes on 200 machines, 13 to 36 s for an empty or restarted replica with 30 million keys, and 282 s
with 16 GiB of cold data.

**Why no fix exists.** Updates to distinct keys with random values cannot be compressed, and any replica accepts them during a cut of any length. So N
changed bytes behind a link of B bytes a second take at least N / B, which exceeds 10 s for a long enough cut. Only refusing updates during cuts would bound N.

One replica behind a link of limited bandwidth, on one machine at a load average of about 200:

| Changed | Bandwidth | Lower bound | Method | Crossed | Equal keys after |
|---|---|---|---|---|---|
| 24 MiB | 2 MiB/s | 12 s | Replay | 24 MiB | 16.0 and 16.4 s |
| 32 MiB | 2 MiB/s | 16 s | Replay | 32 MiB | 18 s |
| 100 MiB | 5 MiB/s | 20 s | State delta | 101 MiB | 24 s, of which the installation took 0.5 s |

The link of these runs is a Python proxy, which delivered about nine tenths of its nominal rate.

Without a limit on the bandwidth, on 2 regions of 3 replicas, at a load average of 100 to 220 on 32 cores. Each row is one run of
`benchmarks/measure_heals.py --keys 6000000 --fault-s 40 --distribution=uniform --mix=tally=25,counter=50,slots=3`, with 32 to 33 million updates during the fault:

| Fault | Equal digests after | Received | Rate | Where the time went |
|---|---|---|---|---|
| A cut region | 2.8 s | 62 MiB | 22 MiB/s | |
| A cut replica | 3.3 s | 153 MiB | 46 MiB/s | 1.6 s to scan and download, 1.4 s to install |
| A restarted replica | 6.6 s | 178 MiB | 27 MiB/s | 3.7 s to load its checkpoint, 1.7 s to scan and download, 0.7 s to install |
| An empty replica | 3.3 s | 214 MiB | 65 MiB/s | 1.3 s to scan and download, 1.5 s to install |
| A cut region, with every cold key on disk | 4.1 s | 64 MiB | 16 MiB/s | |

Each took one state delta. The only timer in the three traced rows is the 0.25 s for which a starting replica lets its own region answer first.

**Waits that were removed.** [Repeated fetches on a slow link](slow_link_repeats_fetches.md), [an idle link between fetches](replay_is_slower_than_delta.md), and
[whole keys for one member](one_member_ships_whole_key.md).

**The heals of 65 and 123 s.** `latchdb bench run` requested its first digest only after its model had processed every update, but counted from the scheduled end of the
load. Queries wait for that model, and further ones are dropped meanwhile, which is what only those two runs showed. With 36 million updates on a busy machine, a generator
was seen to wait for minutes after its last update, with the cluster idle. It now times convergence while the model catches up.

**Tests.** `repair/heal_exceeds_link_bandwidth`, which is expected to fail. `benchmarks/measure_heals.py` times heals without a limit on the bandwidth.
