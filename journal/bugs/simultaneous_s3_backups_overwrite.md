# Two backups to one S3 key both succeeded, and one was gone

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** The command checked that the object was absent, and then completed its upload without a condition.

**Fix.** The completion has `If-None-Match: *`. `object_store` has no option for that, so a second client has it as a default header, and shares the credentials
of the first. A marker object was rejected: a killed command would leave it behind, and block the key.

**Cost.** A provider that rejects the header needs `AWS_CONDITIONAL_PUT=disabled`. One that ignores it has the old window. No real S3 was used.

**Test.** `backup/simultaneous_s3_backups_overwrite`.
