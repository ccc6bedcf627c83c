# A replay did not wait for eviction (K30)

**Found by** a measurement of cold data.

**Symptom.** A restarted replica that replayed 40 MB of closed rounds took its store to 41 MB under a limit of 16 MiB.

**Cause.** Only the installation of a state delta waited for eviction.

**Fix.** At 88% of the limit, and while eviction is running, a starting replica applies no entry. One that serves does the same for the entries of
other regions during a replay. It fetches only what its inbox can hold.

**Cost.** At that size, a replay is only as fast as eviction. A replica that falls behind its own region while it serves, as after a pause, still
applies at full speed.

**Tests.** `limits/replay_exceeds_memory_limit`.
