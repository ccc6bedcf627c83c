# `schema rotate` could succeed without a shard

- **Found** by reading.
- **Symptom:** a shard that failed the first request for its schema, and answered the later ones, got no new period. The command still succeeded.
- **Cause:** the errors of that request were dropped, and only the shards that had answered it got the additions.
- **Fix:** such an error makes the rotation incomplete. The other shards still get their periods, unless it is an error of shard 0.
- **Test:** the script of this name.
