# A removal raises a false `logs_lost`

**Open, and not diagnosed.** Two of the 30,000 schedules from seed 60000000 on failed the check `false_loss_alarm`, at commit `d7b751b4`.

| Seed | Phase | Streams that the alarm names |
|---|---|---|
| 60000038 | `Removal` | n3 |
| 60012369 | `RegionRemoval` | n5, n6, n7 |

The alarm makes final answers wait until `accept-loss`. The previous 30,000 schedules did not show it, so it may be a regression. The evidence of rollbacks that checkpoints now keep is the first
thing to examine. Three other schedules were only slow: 60012276, 60017261 and 60019020 took 10.4 to 10.8 s.
