#!/usr/bin/env python3
"""Ages a running cluster by sending it the matches of some days of a season. The same arguments send the same matches again.

A season has 9 million rounds a day, divided by --scale. Each is modelled by a round of one slot with a UUID name and a UUID
result, whose event is acknowledged. So the keys, filters and indexes are to scale, and the files have 6% of the bytes. Each
round also adds its UUID to the uncapped tally of its winner, one of 10 million players divided by --scale.
"""

import argparse
import hashlib
import itertools
import json
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from measure_cold_data import encode_command, open_connection

ROUNDS_PER_DAY = 9_000_000
PLAYER_COUNT = 10_000_000
PIPELINE_LENGTH = 1000
RETRY_TIMEOUT_S = 30
SCHEMA = """
[keyspaces.season_wins]
type = "tally"

[keyspaces.matches]
type = "slots(1)"
triggers.match_sealed = { outcome = "sealed", groups = ["archive"] }
"""


def derive_uuid(kind: bytes, index: int) -> bytes:
    digits = hashlib.blake2s(b"%s%d" % (kind, index), digest_size=16).hexdigest().encode()
    return b"-".join((digits[:8], digits[8:12], digits[12:16], digits[16:20], digits[20:]))


def send_share(address: str, indexes: range, player_count: int) -> Counter[str]:
    """Repeats each update until it is acknowledged. Returns the number of errors by their code."""
    error_counts: Counter[str] = Counter()
    with open_connection(address) as connection, connection.makefile("rb") as replies:

        def send_commands(commands: list[bytes]) -> None:
            deadline = time.monotonic() + RETRY_TIMEOUT_S
            while commands:
                connection.sendall(b"".join(commands))
                errors = {command: reply for command in commands if (reply := replies.readline())[:1] in (b"-", b"")}
                error_counts.update(reply.partition(b" ")[0][1:].decode() for reply in errors.values())
                if errors and time.monotonic() > deadline:
                    raise TimeoutError(f"{address} keeps replying {errors.popitem()[1]!r}")
                commands = list(errors)
                time.sleep(0.1 if errors else 0)

        # The rounds of the previous pipeline are acknowledged with the next, when they are final.
        acknowledgements: list[bytes] = []
        for start in range(0, len(indexes), PIPELINE_LENGTH):
            commands, keys = acknowledgements, []
            for index in indexes[start : start + PIPELINE_LENGTH]:
                match_id = derive_uuid(b"match", index)
                winner = derive_uuid(b"player", int(match_id[:8], 16) % player_count)
                keys.append(b"matches:" + match_id)
                commands.append(encode_command(b"FILL", keys[-1], b"0", winner))
                commands.append(encode_command(b"TALLY", b"season_wins:" + winner, match_id))
            send_commands(commands)
            acknowledgements = [encode_command(b"FEEDACK", b"match_sealed", b"archive", *keys)]
        send_commands(acknowledgements)
    return error_counts


def send_days(addresses: Sequence[str], days: range, scale: int) -> dict[str, object]:
    """Sends the matches of `days`, which count from 1, with one process for each of `addresses`."""
    start, end = ((day - 1) * ROUNDS_PER_DAY // scale for day in (days.start, days.stop))
    shares = [range(start + index, end, len(addresses)) for index in range(len(addresses))]
    started_at = time.monotonic()
    with ProcessPoolExecutor(len(addresses)) as executor:
        error_counts = sum(
            executor.map(send_share, addresses, shares, itertools.repeat(PLAYER_COUNT // scale)), Counter[str]()
        )
    return {"matches_per_s": round((end - start) / (time.monotonic() - started_at)), "retried_errors": error_counts}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=f"The cluster needs these keyspaces:\n{SCHEMA}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "--cluster", type=Path, required=True, help="a cluster.json whose replicas need no TLS or token"
    )
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--first-day", type=int, default=1)
    parser.add_argument("--last-day", type=int, default=90)
    parser.add_argument("--processes", type=int, default=3, help="each sends to the next replica")
    arguments = parser.parse_args()
    addresses = [replica["resp_address"] for replica in json.loads(arguments.cluster.read_text())["replicas"]]
    addresses = list(itertools.islice(itertools.cycle(addresses), arguments.processes))
    print(json.dumps(send_days(addresses, range(arguments.first_day, arguments.last_day + 1), arguments.scale)))


if __name__ == "__main__":
    main()
