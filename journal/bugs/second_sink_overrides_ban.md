# A sink without `ban_key` decided to pay banned players

**Found by** an independent tester (a model).

**Symptom.** 8 of 100 banned players were paid by a sink that had read their bans.

**Cause.** Another sink shared the verdicts, had no `ban_key`, and closed the slot with `pay` first.

**Fix.** A file is rejected if two sinks share the verdicts of a trigger and differ in `ban_key`. Sinks in different files cannot
be compared, which the manual says. Withholding despite a final `pay` would let the sinks disagree with `FINAL`.

**Tests.** `connectors/second_sink_overrides_ban`.
