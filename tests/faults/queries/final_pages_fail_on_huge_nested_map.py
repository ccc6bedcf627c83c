"""The pages of `FINAL` do not give a record that has a map of over 100,000 members.

Steps: a sealable `record(best: map(max), badges: set)` gets 100,001 players and a `SEAL`. It is read from cursor 0.
Promise: Q28 (pages of `FINAL`, from cursor 0 to cursor 0, give the whole value).
Expected: no page is an error, and the pages name every player.
With CONTROL=1, the map has 100,000 players.

Tags: promise
"""

import os

from harness import run_checks
from nested_pages import check_pages

PLAYER_COUNT = 100_000 if os.environ.get("CONTROL") == "1" else 100_001

run_checks(lambda cluster: check_pages(cluster, PLAYER_COUNT))
