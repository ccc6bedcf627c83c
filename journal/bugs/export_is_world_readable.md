# An export was readable by every user

**Found by** an independent tester (a model), in release 0.3.0.

**Cause.** `export` created its file with the default mode, while backups and data files have 0600.

**Fix.** The partial file is created with 0600, so it is never readable by others.

**Tests.** `import/export_is_world_readable`.
