"""Consumes the events of a trigger."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import replace

from ..answers import FeedEvent
from ..queries import Feed
from ..updates import FeedAck
from .commands import Commands


class AsyncFeedConsumer:
    """Receives each event at least once. Make its effect idempotent with `event_id`, and acknowledge it afterwards."""

    def __init__(self, commands: Commands, query: Feed) -> None:
        self._commands = commands
        self._query = query

    async def receive_events(self, *, wait_seconds: float = 0) -> list[FeedEvent]:
        """Returns the next events as soon as there are any, or an empty list after `wait_seconds`."""
        page = await self._commands.submit_query(self._query, wait_seconds=wait_seconds)
        self._query = replace(self._query, cursor=page.cursor)
        return page.events

    async def acknowledge_events(self, events: Iterable[FeedEvent]) -> None:
        """Records for the whole group that `events` are handled. It is safe to call again after `BatchError`."""
        trigger, group = self._query.trigger, self._query.group
        await self._commands.submit_updates(FeedAck(trigger, group, event.key) for event in events)

    def reset_cursor(self) -> None:
        """Makes `receive_events` return the events again that it has returned and that are not acknowledged."""
        self._query = replace(self._query, cursor=b"")
