"""Pays the prizes of one shard of the feed.

The feed delivers each prize at least once. The order of two steps makes its payment happen exactly once: the payment
commits together with its event ID, and only then is the event acknowledged.
"""

from __future__ import annotations

import argparse
import os
import signal
import sys
from pathlib import Path

from ledger import decode_player, open_ledger, record_payment

import latchdb

CRASH_POINTS = ("before-commit", "before-acknowledgement")
_CRASHING_PAYMENT_NUMBER = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--name", required=True)
    parser.add_argument("--ledger", type=Path, required=True)
    parser.add_argument("--shard", type=int, nargs=2, default=[0, 1], metavar=("INDEX", "COUNT"))
    parser.add_argument(
        "--crash-point", choices=CRASH_POINTS, help="end with SIGKILL at this point of the second payment"
    )
    parser.add_argument("addresses", nargs="+")
    return parser.parse_args()


def log_line(line: str) -> None:
    """Uses one system call, because several payers share the output."""
    os.write(sys.stdout.fileno(), f"{line}\n".encode())


def run_payer(arguments: argparse.Namespace) -> None:
    ledger = open_ledger(arguments.ledger)
    shard_index, shard_count = arguments.shard
    client = latchdb.Client(arguments.addresses)
    feed = client.create_feed_consumer("prize", "payer", shard_index=shard_index, shard_count=shard_count)
    payment_count = 0

    def inject_crash(crash_point: str, player: str | bytes) -> None:
        if crash_point == arguments.crash_point and payment_count == _CRASHING_PAYMENT_NUMBER:
            log_line(f"{arguments.name} crashes {crash_point} of the prize of {player!r}")
            os.kill(os.getpid(), signal.SIGKILL)

    while True:
        try:
            events = feed.receive_events(wait_seconds=30)
            for event in events:
                player = decode_player(event.key)
                with ledger:
                    if not record_payment(ledger, event.event_id, player, arguments.name):
                        log_line(f"{arguments.name} skips the prize of {player!r}, which is already paid")
                        continue
                    payment_count += 1
                    inject_crash("before-commit", player)
                inject_crash("before-acknowledgement", player)
            feed.acknowledge_events(events)
        except (latchdb.CommandError, latchdb.BatchError) as error:
            errors = error.failures.values() if isinstance(error, latchdb.BatchError) else [error]
            if not all(cause.is_transient for cause in errors):
                raise
            log_line(f"{arguments.name} retries after: {error}")
            feed.reset_cursor()


if __name__ == "__main__":
    run_payer(parse_arguments())
