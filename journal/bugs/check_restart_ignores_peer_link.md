# `check-restart` passed at the only replica that reached both others

- **Found by** an independent tester (a model).
- **Symptom:** with the link between eu-2 and eu-3 cut, the check passed at eu-1. After its stop the region refused updates.
- **Cause:** `find_restart_blocker` tested only which holders this replica reaches.
- **Fix:** probe replies within a region now name unreachable members too, in the existing field. A holder that does not reach the third one blocks.
- **Cost:** two bytes a reply for each unreachable member. A replica of 0.2.0 names none.
- **Test:** `membership/check_restart_ignores_peer_link`.
- **Follow-up:** a learner gets the status of most members from its origin, so such a reply could block it for good (simulator seed 7450). It now
  probes a holder directly until that names no unreachable member.
