# A download from S3 was not resumed after its first minute

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** `object_store` counts its retry timeout from the start of a request.

**Fix.** After a failed request that has delivered any bytes, the command requests the rest, with `If-Match` of the same object.

**Test.** `backup/long_s3_download_is_not_resumed`.
