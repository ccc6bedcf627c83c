# The PostgreSQL sink fell back to cleartext

**Found by** an independent tester (a model).

**Symptom.** A proxy recorded the password and an event's key.

**Cause.** The default `sslmode` of the library is `prefer`.

**Fix.** Without an `sslmode` in the URL, TLS is required. A Unix socket is exempt, and so is a loopback address without a
password.

**Cost.** A file that names a remote server without TLS needs `?sslmode=disable`.

**Tests.** `connectors/postgres_sink_falls_back_to_cleartext`, and the unit test in `sink/postgres.rs`.
