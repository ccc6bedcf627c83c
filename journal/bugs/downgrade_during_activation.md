# K35: a member that is downgraded during an activation exits

- **Found** in the design of [rolling upgrades](../rolling-upgrades.md). It is not changed. `upgrade/downgrade_during_activation_exits` is expected to fail.
- **Symptom:** a member reports that it supports the new version, and is downgraded before the activation is final. It exits with status 3 once it is. Nothing is lost.
- **Why no fix exists:** the activation is a proposal that any replica may already have seen as final, so it cannot be withdrawn. A second round of reports
  only moves the interval. A durable promise would make the older executable refuse its start instead of exiting later, so it could not run either, and
  release 0.2.0 would not read one. While the proposal is undecided, `activate-version` fails with `the change is not final yet`, and the manual says to
  repeat it before any downgrade.
