# The tests need a manual set-up (K47)

**Found by** a review of the README.

**Symptom.** `scripts/test` failed unless Node.js, `redis-cli`, HAProxy and Chromium had been installed.

**Cause.** Only `.ci/run` installed them.

**Fix.** `scripts/system-packages.sh` installs what is missing, and the test scripts source it. Without apt-get, it names the
packages.

**Tests.** `.ci/run` runs it on a machine that lacks them.
