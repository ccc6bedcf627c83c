# Two seconds of `503 SlowDown` failed a backup to S3

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** The default of ten retries was used up long before the retry timeout of 60 s.

**Fix.** The limit is high enough for the timeout to decide.

**Cost.** A command with a wrong endpoint fails after 60 s, instead of a few.

**Test.** `backup/short_s3_outage_fails_backup`.
