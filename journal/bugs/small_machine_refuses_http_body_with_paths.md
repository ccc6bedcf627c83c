# A small machine refuses an allowed HTTP body with many short arrays (open)

- **Found** as the cost of [an earlier fix](small_machine_refuses_allowed_http_body.md).
- **Symptom:** an idle replica with 256 MiB replies 429 to every attempt with a body of 3.8 MB, in which each update has an `at` of two segments.
- **Cause, by reading:** a body reserves 128 bytes for each JSON element, which is 90 MB here. Only 64 MiB of that may exceed the budget of the client buffers. No fix has been attempted.
- **Test:** the script of this name, which is expected to fail.
