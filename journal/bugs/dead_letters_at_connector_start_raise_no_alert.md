# The dead letters of a connector's first seconds raised no alert

**Found by** an independent tester (a model).

**Symptom.** A new process turned a backlog of 100 matches into dead letters, and `LatchdbConnectDeadLetters` stayed silent.

**Cause.** `increase` ignores the value of a series' first sample.

**Fix.** The rule also fires for a positive series that did not exist 15 minutes earlier.

**Cost.** After a gap in the scrapes, earlier dead letters raise the warning once more.

**Tests.** `deployment/dead_letters_at_connector_start_raise_no_alert`.
