# A result that its round had rejected counted as a win

**Found by** an independent tester (a model).

**Symptom.** A late message named bob for a match that was final with ada. Its fill got `SEALED`, but its tally fired a second
prize.

**Cause.** All updates of a message were sent together.

**Fix.** Fills are sent first, and the other updates only after they are acknowledged. A late update of another type stops
nothing: a sealed leaderboard or a retired quest does not contradict the win. Two candidates for a slot of an open round both get
`OK`, so both of their wins still count.

**Cost.** Such a message takes two commits, and its win waits while its round is unavailable.

**Tests.** `connectors/rejected_result_counts_as_win`, `test_late_result_is_a_dead_letter_and_no_win`.
