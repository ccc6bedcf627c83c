# Tests that had become less strict

An independent review (a model) listed the tests that were changed after they had failed. [Those of the members](restored-tests-members.md) have their own entry.

| Test | What it had come to accept | Now |
|---|---|---|
| The order of a pipeline's race finishers | Nine scripts were deleted, and four waited for each reply. | The scripts and the promise are restored. |
| `fixture_checks.py` | `single_copy` for 5 s after a start | No status may show any alarm, from the first reply until two copies are verified. The [false alarm](bugs/restart_raises_false_single_copy.md) is fixed. |
| `readiness_gates_block_full_restart` | It took its probe and its gates from the chart, so it no longer tested `/ready` under the default gates. | That case is [a script of its own](bugs/default_readiness_gates_block_full_restart.md), which fails, and shares the checks. It thereby shows that the chart's script can fail. |
| `test_tutorial.py` | 20 attempts of `WAIT 4000`, which is 80 s instead of 30 s | The attempts of a transcript share 30 s. The tutorial keeps `WAIT 4000`, which is below a stock client's timeout. |
