# A region did not restart under the default gates of an orchestrator

- **Found by** an independent tester (a model).
- **Symptom:** with `/ready` as the readiness probe of a StatefulSet, no replica of a stopped region became ready again. SIGHUP ended a replica that was
  reading its configuration.
- **Cause:** that probe gates the next pod's start and the pod's DNS record, and `/ready` needs a peer. The signal handlers were installed late.
- **Fix:** `deploy/kubernetes.yml` probes `/health`, which needs no peer. `serve` installs its handlers before it reads any file. The systemd unit restarts
  a process that SIGHUP has ended even before that.
- **Rejected:** passing `/ready` while no peer answers. A replica that restarts behind a cut looks the same, and a load balancer would send it queries that it refuses.
- **Cost:** peers cannot dial a pod before it passes the probe, so no probe can wait for the catch-up. The update strategy is therefore `OnDelete`.
- **Later:** the chart probes `/ready` again, with both gates turned off. The [gated case](default_readiness_gates_block_full_restart.md) has its own script.
- **Tests:** `deployment/readiness_gates_block_full_restart`, which takes the probe from that file, and `server/surroundings.rs`.
