"""Drives updates through their attempts until each has an outcome.

Two invariants make an increment count once. Its dot changes only while every attempt so far has been refused. And it
is sent only to the region of its writer.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import replace

from ..errors import (
    CommandError,
    DuplicateError,
    ExpiredError,
    InvalidRequestError,
    ProtocolError,
    RefusedError,
    SealedError,
    UnknownOutcomeError,
    WrongRegionError,
)
from ..updates import Dot, Increment, Retry, Rule, Update
from .batch import QueryRequest, UpdateRequest, pack_updates, split_into_chunks
from .encoding import Reader
from .routing import Route, Router
from .session import Session
from .transport import UnusableTransportError
from .writers import CREATE_WRITER_REQUEST, DotAllocator, WriterRegistry, parse_writer

_UNSENT_ERROR = WrongRegionError("no address is in the region of the increment's writer")


class UpdateItem:
    """One update and the record of its attempts. The constructor validates the update."""

    __slots__ = (
        "allocator",
        "dot",
        "error",
        "is_dot_unique",
        "is_finished",
        "keyspace",
        "may_have_effect",
        "packed",
        "session",
        "update",
    )

    def __init__(self, update: Update, session: Session) -> None:
        if not isinstance(update, Update):
            raise TypeError(f"update must be an Update, not {type(update).__name__}")
        self.may_have_effect = isinstance(update, Retry)
        self.is_dot_unique = isinstance(update, Retry) and update.is_dot_unique
        while isinstance(update, Retry):
            update = update.update
        self.update = update
        self.packed = update.pack_item()
        self.session = session
        self.is_finished = False
        self.error: CommandError | None = _UNSENT_ERROR
        """The last error, or `None` once the update is acknowledged."""
        self.dot: Dot | None = None
        self.keyspace: bytes | None = None
        """Set for an increment whose dot the client assigns."""
        self.allocator: DotAllocator | None = None
        if isinstance(update, Increment):
            self.dot = update.dot
            if update.dot is None and self.may_have_effect:
                raise InvalidRequestError("the increment in a Retry has no dot, so it could count twice")
            if update.dot is None:
                self.keyspace = self.get_keyspace()

    def get_keyspace(self) -> bytes:
        key = Reader(self.packed[1:]).read_bytes()
        return key.partition(b":")[0]

    def is_sendable(self, region: str) -> bool:
        return not self.is_finished and (self.dot is None or self.dot.writer.region == region)

    def record_result(self, error: CommandError | None) -> None:
        if self.allocator is not None and isinstance(error, RefusedError | UnknownOutcomeError | ExpiredError):
            # The replica that owns the writer may be the cause.
            self.allocator.is_retired = True
        if isinstance(error, DuplicateError) and self.is_dot_unique:
            error = None
        elif isinstance(error, UnknownOutcomeError):
            self.may_have_effect = True
        elif error is not None and not self.may_have_effect and self.allocator is not None:
            # The next attempt has a new dot.
            self.allocator = self.dot = None
            if isinstance(error, ExpiredError):
                error = RefusedError(error.message)
        self.error = error
        self.is_finished = error is None or not error.is_transient

    def build_error(self) -> CommandError | None:
        """Returns the exception for the caller, or `None` if the update is acknowledged."""
        if self.error is None:
            return None
        # Once another ruling has won, no earlier attempt of this one can.
        if not self.may_have_effect or (isinstance(self.update, Rule) and isinstance(self.error, SealedError)):
            return type(self.error)(self.error.message)
        if isinstance(self.error, UnknownOutcomeError):
            error = UnknownOutcomeError(self.error.message)
        else:
            error = UnknownOutcomeError(f"an earlier attempt may have taken effect; then: {self.error}")
        if not self.is_finished:
            update = replace(self.update, dot=self.dot) if isinstance(self.update, Increment) else self.update
            error.retry = Retry(update, self.is_dot_unique)
        return error


class _UpdateOperation:
    def __init__(
        self, router: Router, items: Sequence[UpdateItem], writers: WriterRegistry, on_progress: Callable[[], None]
    ) -> None:
        self._router = router
        self._items = items
        self._writers = writers
        self._on_progress = on_progress

    def is_finished(self) -> bool:
        return all(item.is_finished for item in self._items)

    def accepts_region(self, region: str) -> bool:
        return any(item.is_sendable(region) for item in self._items)

    def record_connect_error(self, error: CommandError) -> None:
        for item in self._items:
            if not item.is_finished and (item.error is _UNSENT_ERROR or not error.is_transient):
                item.error = error

    async def run_attempt(self, route: Route) -> None:
        if (error := await self._router.refresh_origins(route)) is not None:
            return self.record_connect_error(error)
        items = await self._prepare_items(route)
        grown_sessions = []
        if items:
            request = UpdateRequest(pack_updates((item.packed, item.dot) for item in items), len(items))
            reply = await route.exchange_request(request)
            for item, result in zip(items, reply.results, strict=True):
                item.record_result(result if isinstance(result, CommandError) else None)
            # The token of a replica that only refused would tie a session to that replica's state needlessly.
            if reply.token is not None:
                for session in {item.session for item in items if item.is_finished}:
                    session.join_token(reply.token)
                    if session.begin_compaction(reply.token):
                        grown_sessions.append(session)
        self._on_progress()
        # Only the reply to a query removes retired streams from a token.
        for session in grown_sessions:
            sent_token = session.token
            if (token := (await route.exchange_request(QueryRequest(b"", 0, 0, sent_token))).token) is not None:
                session.advance_token(sent_token, token)

    async def _prepare_items(self, route: Route) -> list[UpdateItem]:
        """Returns the items for this attempt, and assigns a dot of its replica to each increment that has none."""
        candidates = [item for item in self._items if item.is_sendable(route.region)]
        keyspaces = {item.keyspace for item in candidates if item.keyspace is not None and item.dot is None}
        allocators = {keyspace: await self._get_allocator(route, keyspace) for keyspace in keyspaces}
        items = []
        for item in candidates:
            if (error := item.session.find_cluster_mismatch(route.cluster_id)) is not None:
                item.record_result(error)
                continue
            if item.keyspace is not None and item.dot is None:
                allocator = allocators[item.keyspace]
                if isinstance(allocator, CommandError):
                    item.record_result(allocator)
                    continue
                item.allocator, item.dot, item.is_dot_unique = allocator, allocator.allocate_dot(), True
            items.append(item)
        return items

    async def _get_allocator(self, route: Route, keyspace: bytes) -> DotAllocator | CommandError:
        if (allocator := self._writers.find_allocator(route.address, keyspace)) is not None:
            return allocator
        reply = await route.exchange_request(CREATE_WRITER_REQUEST)
        try:
            return self._writers.add_writer(route.address, keyspace, parse_writer(reply.results[0]))
        except (UnknownOutcomeError, ProtocolError) as error:
            # Only a request for a writer ID was lost, not an update.
            return RefusedError(f"cannot create a writer: {error}")
        except CommandError as error:
            return error


async def run_updates(
    router: Router, writers: WriterRegistry, items: Sequence[UpdateItem], on_progress: Callable[[], None] = lambda: None
) -> None:
    """Sends `items`, in several requests if there are many. Calls `on_progress` after each attempt."""
    for chunk in split_into_chunks([len(item.packed) for item in items]):
        try:
            await router.run_operation(_UpdateOperation(router, items[chunk], writers, on_progress), is_update=True)
        except UnusableTransportError as error:
            # A caller takes this exception to mean that nothing was sent.
            if not any(item.is_finished or item.may_have_effect for item in items):
                raise
            _abandon_items(items, str(error))
            return
        if not any(item.is_finished for item in items[chunk]):
            # Each further chunk would add a request timeout.
            reason = f"not sent, because earlier updates of the batch failed: {items[chunk.start].error}"
            _abandon_items(items[chunk.stop :], reason)
            return


def _abandon_items(items: Sequence[UpdateItem], reason: str) -> None:
    """Records that the unfinished `items` get no further attempt."""
    error = RefusedError(reason)
    for item in items:
        if not item.is_finished:
            item.record_result(error)
