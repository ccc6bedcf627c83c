# `restore` accepted an incomplete backup by default

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** It printed a warning, where `export` failed.

**Fix.** `restore` and `cluster start --restore` use the check and the options of `export`.

**Cost.** A script that restores such files needs `--allow-incomplete` or `--spanning-keyspaces`. Four fault scripts now pass the former.

**Test.** `backup/restore_accepts_incomplete_backup`.
