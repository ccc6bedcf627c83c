# A retirement between two attempts drops the win of an accepted result

**Found by** a tester (a model), in the fix of [`rejected_result_counts_as_win`](rejected_result_counts_as_win.md). It is open, and no fix was attempted.

**Cause.** Each attempt starts at the fills, and stops at `RETIRED`. Going on instead would count the win of a result that the round had rejected. The dead letter keeps the message, so that fix stays.

**Test.** `retired_round_drops_win_of_accepted_result`, which is expected to fail.
