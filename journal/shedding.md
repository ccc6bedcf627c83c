# Statistics are shed first

**Problem.** Only a backlog of joins told statistics from urgent updates. The queue and the log refused both alike, so under [overload](overload.md) almost no
round sealed. A backlog stopped all statistics until it was gone, and then admitted all of them for another second. A replica that caught up made its peers refuse too.

## Changes

Each result is from a scenario of `tools/simulator/src/scripted/overload.rs`, all of which fail on the earlier code. Those about joins offer three times their capacity of about 3,250 updates a second.

| Change | Without it | With it |
|---|---|---|
| A quarter of the queue is reserved. A request's own size counts, or one large request would jump the reserve. | The last of 100 requests is refused whole. | Only its statistics are. |
| Statistics get a falling share from 80 to 90% of the log. | Everything stops at one update. | Over 20 more are accepted after the first refusal, and then still a win. |
| A minority gets 8 MiB more for urgent updates. | A win is refused until the heal. | It is accepted. |
| Once joins are overloaded, a backlog is drained after 50 ms. | With 100 ms, the worst second has 75% of the capacity. | 91%, in two seeds of three. The third needed the next change. |
| While joins are behind, a batch ends at 128 KiB instead of 1 MiB. | In that seed, turns take 330 ms, an origin is demoted, and 47 results are refused. | No result is refused, and the worst second of four seeds has 87%. |
| A replica reports no backlog until it has caught up with its peers. | They refuse 825 updates. | None |

The expiry of only a request's statistics was measured together with the fourth change, at 100 ms. Three real replicas shared one core of a busy machine, and were offered
2.5 million updates a second, 99% of them statistics. In one run each, refused wins and results fell from 353,135 to 0, and the median rate from 0.95 to 0.72 million a second.
The threshold p99 was then 783 ms, on a sixth of the usual CPU.

Four changes have no measured gain of their own. A saturated queue also starts the short drain periods, and a replica sheds if most of its region is backlogged. Both stop one
origin from taking the whole capacity. A `ForwardReply` abbreviates a repeated error, to about 3 bytes instead of 50, and the Rust library shares one allocation among equal errors.

## Cost

By one profile, refusing part of a request takes the engine about 40 ns for each update, against 170 to 300 ns for applying one. A whole request used to be refused in constant time.
Urgent updates also cost several times as much as the statistics that they displace. At three to five times the capacity with the peak's mix, about 35% fewer updates are therefore acknowledged.

## Wrong guesses

- **The reserve of a minority was first half of its 32 MiB.** That broke a guarantee, and the setup of two fault scripts.
- **Batches of 32 KiB under overload** should have shortened the answers. The threshold p99 was 430 and 523 ms against 624 and 468, so that limit was removed.
- **The short drain periods first ended after a backlog of 1 s.** But a replica that another one keeps busy has such a backlog, and then began to accept statistics again.
- **A plain restart does not reproduce the refusals for a replica that catches up,** in the simulator or with 1 GiB of real data. Its backlog has to grow once after it serves.
  The scenario stalls its joins for that. The cause of that growth in the original run is not known.

A rate limit that adapts to the peers' signal was rejected on paper. That signal is binary and a second late, and a low limit would outlast the overload.

## The acknowledgement p99 of 0.3.0

[Two runs of three](baseline-after-fixes.md) had a longer tail under overload after the fixes that followed 0.3.0. These runs alternated, with three replicas on one core and
2.2 million updates a second offered, at a load average of 80 to 140. Three more rounds are omitted, because their generator was 0.5 to 4 s late.

| Executable, all without link-time optimization | Million acknowledged a second | p99, ms | Thousand wins and results refused |
|---|---|---|---|
| 0.3.0 | 0.82, 0.74, 0.70 | 567, 547, 321 | 414, 345, 299 |
| With those fixes | 0.51, 0.58, 0.73 | 841, 406, 337 | 512, 360, 330 |
| With these changes too | 0.47, 0.39, 0.47 | 953, 829, 468 | 11, 23, 0 |

The first two rows differ less than the runs of one, so this neither shows nor excludes a regression. The released 0.3.0 had the shorter tail in all eight rounds of an earlier series, but
it alone had link-time optimization. The last row has the longest tail: an urgent update now waits where it used to be refused.

## Still open

- Neither the throughput of each second nor the recovery after a backlog is measured on idle cores.
- The first second of an overload is accepted as a burst. The second in which it drains has 30 to 50% of the capacity.
- A replica whose urgent sections are 200 ms behind refuses results as `not_admitted`. That is a part of the refusals in the last row.
- The libraries retry a batch as a whole, and queue wins behind statistics once they are short of CPU themselves.
- In a region of three, a replica that [stays slow](bugs/slowest_replica_backlog_grows.md) still limits statistics, which a dead one does not. Without that, it would soon be late with prizes too.

## A burst of statistics on idle cores

Three replicas had one idle core each, and a build of 0.6.0 without link-time optimization. One generator sent the peak's mix at 600,000 updates a second. A second one added 6 million statistics a second for 8 s, which is twice what was accepted. This is one run.

| | Before and after | During the burst |
|---|---|---|
| Wins and results refused, of either generator | 0 | **0** |
| The first generator's seal p99 of each second, ms | 14 to 25 | 295 in the first, and then 139 to 180 |
| Its wins' acknowledgement p99 of each second, ms | 8 to 9 | 188 to 410 |

Its prize p99 over the whole run was 133 ms, and all was as before 1 s after the burst. The shedding was therefore left unchanged. The few wins of the second generator, which was late itself, took up to 7.6 s behind its own statistics.
