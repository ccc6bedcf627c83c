# A round sealed again after two disks were rolled back (K7)

**Found by** the project itself, as known issue K7. An independent tester (a model) wrote its script.

**Symptom.** eu-1 and eu-2 were rolled back while eu-3 was stopped. A round that was final as a, b sealed as x, y, with no alarm.

**Cause.** An old copy keeps its log ID, so three restarted holders closed the streams at their old lengths.

**Fix.** Each start adds a random tag to the file `log_id`, and only then uses it as its incarnation. A holder that is asked to close a stream which names
a tag that its file lacks reports a lost log. Twelve check bits tell tags from the incarnations of 0.2.0, and of a start that could not write the file.

A snapshot of the last process has its tag. If a peer's gossip then shows more of a stream than its `Close` has, the alarm `disks_rolled_back` follows. That comes
too late to prevent other answers, and the two sides do not converge, so it asks for a restore.

**Rejected.** A counter of starts: the restarted copy reuses the lost process's number, and a second restart hides the gap.

**Failed attempt.** The record of [copied logs](second_disk_lost_before_copy.md) first named log IDs. The two old disks then copied each other before the
`Close`, and counted as repaired.

**Cost.** One more small write at each start. Two processes of one log share an incarnation with probability 2^-28, not 2^-40. A stream that stays open
for 16,384 starts of two holders counts as lost.

**What has no fix.** [Witnesses](../rollback-witnesses.md) now reveal such a snapshot before the `Close`. That entry proves that nothing does without one.

**Tests.** `recovery/two_old_disks_seal_round_again`, `recovery/other_region_reveals_rollback`, `two_rolled_back_disks_raise_the_alarm`, `log_is_lost_if_its_history_lacks_the_named_process`.
`recovery/two_snapshots_seal_round_again` has no witness, and is expected to fail.
