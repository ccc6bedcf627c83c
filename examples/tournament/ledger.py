"""The SQLite ledger that prizes are paid into."""

from __future__ import annotations

import sqlite3
from pathlib import Path

PRIZE_CENTS = 5000

_SCHEMA = """
CREATE TABLE IF NOT EXISTS payments (event_id TEXT PRIMARY KEY, player TEXT NOT NULL, payer TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS balances (player TEXT PRIMARY KEY, cents INTEGER NOT NULL);
"""


def open_ledger(path: Path) -> sqlite3.Connection:
    ledger = sqlite3.connect(path, timeout=60, isolation_level="IMMEDIATE")
    ledger.executescript(_SCHEMA)
    return ledger


def decode_player(key: bytes) -> str | bytes:
    """Keys are bytes. A name that is not UTF-8 is stored as a BLOB, so that no two players share a balance."""
    name = key.partition(b":")[2]
    try:
        return name.decode()
    except UnicodeDecodeError:
        return name


def record_payment(ledger: sqlite3.Connection, event_id: str, player: str | bytes, payer: str) -> bool:
    """Credits the prize in the open transaction. Returns `False`, and changes nothing, if `event_id` is already paid."""
    cursor = ledger.execute("INSERT INTO payments VALUES (?, ?, ?) ON CONFLICT DO NOTHING", (event_id, player, payer))
    if cursor.rowcount == 0:
        return False
    ledger.execute(
        "INSERT INTO balances VALUES (?, ?) ON CONFLICT (player) DO UPDATE SET cents = cents + excluded.cents",
        (player, PRIZE_CENTS),
    )
    return True
