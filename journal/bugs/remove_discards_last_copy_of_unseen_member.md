# `replica remove` discarded the last copy after the disk loss of a new member

- **Found** by an independent tester (a model).
- **Symptom:** a new member acknowledged 100 wins with one cut-off peer, and lost its disk. The removal of that peer succeeded, and the wins were gone.
- **Cause:** a witness notices a loss by a changed log ID. None had seen the first log, so the second looked like a first start.
- **Fix:** from wire version 7 on, a member logs no update until it is registered: two failure groups have stored its log ID, or peers with which it
  forms a majority. A witness that could be outside that majority treats its first sight of the member as a possible loss. The first process of an
  initial member needs only to have reached a majority, and a restarted one to have stored the log IDs of such peers.
- **Failed attempt:** reporting `can_mirror = false`. The first origins of a region of six then chose other mirrors than their triple, and an
  empty replica in a minority made no second copy of committed batches.
- **Rejected:** treating every first sight as a loss. It refuses every ordinary `replica replace`.
- **Cost:** an empty replica accepts updates about one sync later, and not at all in a cut-off pair of a larger region.
- **Limit:** the loss is still missed if every witness that stored the ID has lost its own disk.
- **Tests:** the script of this name, `new_member_commits_nothing_until_its_region_has_stored_its_log_id`, the mutation `unregistered_log_commits`, and the
  model `exposed_pairs`.
