# A session names a recovery dependency that never arrives

**Open.** At `cb56c9b6`, `latchdb-simulator --seed 1000016098` fails with `session_not_served`. No answer is wrong, but one session is still
not covered by replica 0 after 130 s.

The schedule destroys two failure groups of an ordinary region, later wipes two disks, and then damages cold files amid other faults. Early in
that last round, replica 6 issues tokens that name a recovery dependency of the region with the destroyed groups. That position is the only one of the
session's token that replica 0 does not cover, and its table has no such stream.

**Unverified guess.** Replica 6 added the dependency, and lost it with its checkpoint before any peer had adopted it. No replica can supply a
recovery dependency by replay, so nothing would bring it back. No fix has been tried, and the bug has no script yet.
