# `cluster start --restore` panicked on an S3 URL

**Found by** an independent tester (a model).

**Cause.** The download blocks on a runtime of its own, and `cluster start` called it from asynchronous code.

**Fix.** It runs in `block_in_place`.

**Tests.** `backup/local_cluster_is_restored_from_s3`.
