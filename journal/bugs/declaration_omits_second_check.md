# A declaration does not repeat `check_removable` after its wait (no bug)

**Suspected** in a review of the code (a model).

For a declaration, that function checks that this replica does not reach the leaver, and that it reaches no member of the leaver's region
if that is another. During the wait, `LeaverPoll` renews this replica's own report at every request interval, which repeats the first
check. A member that becomes reachable must report too, and its report is what the second check would send the operator there for.

A leaver can still start just after the last report, as it can after any check. Its updates then raise `logs_lost`. Nothing was changed.
