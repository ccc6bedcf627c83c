# A finisher with the token of an acknowledged one ranked first

**Found by** an independent tester (a model), in 0.3.0.

**Symptom.** Two regions were 200 ms apart, without any fault. A client finished one key, and then another in the other region with the token
of the first reply. Four of eight clusters inverted up to 18 of 40 pairs.

**Cause.** Updates ignored their tokens, so only clocks ordered the two claims. Probes add 7/16 of a round trip to a peer's reading, which
leaves one region up to 12 ms behind. That is longer than two local commits.

**Fix.** An origin [applies the token](../race-order.md) before it logs a finisher. `BATCH`, both libraries and forwarded requests now have
the token of each update.

**Tests.** `races/later_finisher_with_token_ranks_first`, `races/finisher_on_other_route_ignores_token`,
`races/unreachable_token_delays_race_updates`, and `scripted::race_order` in the simulator.
