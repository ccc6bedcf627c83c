# `declare-destroyed` succeeded before a replay was possible

- **Found** by an independent tester (a model).
- **Symptom:** with one unrelated replica down, the command succeeded, but no alarm followed, and closed keys refused the replay. The waiting
  `accept-loss` then sealed them as soon as that replica returned.
- **Cause:** keys are reopened by the lossy `Close`, on which every member votes. The command did not wait for it.
- **Fix:** the command succeeds only once no open stream has two removed holders, one of which it has named. Its error names the missing members.
- **Cost:** two lost regions must be declared together, or the first command fails until the second has run.
- **Test:** the script of this name.
