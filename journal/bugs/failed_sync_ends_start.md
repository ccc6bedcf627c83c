# A failed sync during a start ended the process

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** a replica that started while its syncs failed exited with status 1. Without a supervisor it never resumed.
- **Cause:** a start syncs each file before it relies on it, and treated that failure like any other.
- **Fix:** a start during which a sync has failed is repeated every second, with an error in the log.
- **Left:** until then the replica answers no query, since it cannot tell which of its files are durable.
- **Tests:** `disks/failed_sync_ends_start`.
