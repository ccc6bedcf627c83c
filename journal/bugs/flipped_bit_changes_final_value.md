# One flipped bit changed a final value

- **Found** by an independent tester (a model).
- **Symptom:** after a bit flip in memory, `FINAL` named another player in every reply for 20 s, without an alarm.
- **Cause:** a value in memory had no checksum, and sampling needs minutes to reach one key among 100,000.
- **Fix:** a closed value of up to 8 KiB and an open round of up to 1 KiB have a 32-bit checksum. It is verified before each read, join, scan and
  eviction, so that no file gets the wrong value. A mismatch stops the process, and the next start loads the right value. The keys that decide the
  catalog are rounds, so they are covered too.
- **Cost:** 4 bytes for each key of such a keyspace, and one digest of the value for each access. The time was not measured.
- **Later:** [another fix](corruption_of_large_or_open_value.md) replaced the digest, and covers every value and the names of keys.
- **Tests:** the script of this name, and `change_of_a_closed_value_or_of_its_timestamp_is_detected`.
