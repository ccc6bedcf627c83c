# A new region whose founders were all replaced could not be bootstrapped

- **Found by** an independent tester (a model). No release had it.
- **Symptom:** the replacements were added before the three founders were declared destroyed. The region refused every update, and `bootstrap` dialed only the removed replicas.
- **Cause:** the start of a region needs a permit, and one was written only with the directory of a replica that was a starter when it was added.
- **Fix:** a removal with `--cluster-directory`, and `replica add`, move the permits to the starters that the cluster names. That needs the unused permits of three
  removed replicas of the region, and deletes them. A region whose founder has used its permit gets no new one, so a history still starts once.
- **Cost:** such a region needs `bootstrap` even if its replicas run in the cluster directory, since their configuration has no `permit_file`.
- **Tests:** `membership/region_without_initial_members_cannot_bootstrap`, `permits_are_transferred_once_and_only_if_no_initial_member_has_used_one`.
