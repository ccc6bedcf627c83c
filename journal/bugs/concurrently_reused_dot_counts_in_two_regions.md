# A dot that is reused concurrently counts in two regions (a limit)

**Found** in the fix of [K51](reused_dot_counts_in_two_regions.md), of which it is the remainder.

**Symptom.** A client breaks the rule for dots, and sends two different increments under one. If their keyspaces have different home
regions, and neither region has applied the other's increment, both get `OK`. Each counts once.

**Cause.** Two regions decide about the sequences of one writer.

**Considered, and not built.** A home region accepts any region's writer while it is cut off from that region, and so does the writer's own
region. Neither can then learn of the other's use. Only one decider can close that:

- The writer's owner logs each dot before it is forwarded. Every such increment then takes two commits, and fails with that owner.
- A writer is valid for one home region. That breaks programs that follow the manual of 0.2.0, to report a mistake that loses nothing.

**Tests.** `counters/concurrently_reused_dot_counts_in_two_regions`, which is expected to fail.
