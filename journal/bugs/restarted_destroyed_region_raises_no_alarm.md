# A destroyed region that returned by a restart raised no alarm

- **Found** by an independent tester (a model).
- **Symptom:** a region was declared destroyed, acknowledged 100 more wins, and was rebooted. Its replicas exited, and no member raised `logs_lost`.
- **Cause:** the handshake says whether the dialer accepts updates at that moment. A process that has just started does not.
- **Fix:** a rejected replica reports the timestamp of the last update in each stream of its region, and exits once the member has closed the connection.
  The member raises the alarm if it lacks one of those updates for good, and that update is later than the `accept-loss` of the removal.
- **Cost:** a removed replica exits a round trip later, or 3 s later if its report is lost.
- **Limit:** the updates between the operator's replay and `accept-loss` count as accepted. That comparison relies on the clocks of the two sides.
- **Test:** the script of this name.
