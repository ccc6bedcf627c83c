# `replica add` left a cluster directory that later commands could not use

- **Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| After an interruption, every repetition failed with "the directory is not empty". | Nothing told an incomplete replica directory from a foreign one. | `latchdb.toml.partial` is written first, and renamed last. A directory that has only that name is written again. |
| After a region was given up before its start, `bootstrap` failed for good, and skipped later regions. | It sent every permit, and stopped at the first region that failed. | It ignores permits that `members.toml` no longer lists, and tries every region. |
| Two concurrent additions lost an entry of `members.toml`. | Each overwrote the file with what it had read. | Commands lock the cluster directory. |

- **Cost:** a second command waits for the first.
- **Tests:** `membership/add_is_not_repeatable`.
