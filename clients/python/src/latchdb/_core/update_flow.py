"""Drives updates through their attempts until each has an outcome.

Two invariants make an increment count once. Its dot changes only while every attempt so far has been refused. And only
the region of its writer decides about it, unless its keyspace has a home region or survives one.

Each update is retried by itself, yet a key's updates keep their order. A `Seal` is held until the earlier ones are
finished. A later one is sent only behind the `Seal`, in one request, since a replica may not have applied that yet.
Any `Fill` may have closed its round, so the retry of a later one repeats it too. That retry, the caller's own, and a
`Fill` of a later chunk go only to a replica whose state covers the acknowledgement of the earlier ones. A `Fill`
whose outcome is unknown may have closed its round too: see `_find_fills_after_unknown`.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import reduce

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
from ..updates import Dot, FeedAck, Fill, FillRetry, Increment, Retry, Rule, Seal, Update
from .batch import QueryRequest, UpdateRequest, pack_updates, split_into_chunks
from .encoding import Reader, pack_target
from .routing import Route, Router, is_awaiting_finality
from .session import MAX_TOKEN_STREAMS, SessionToken, ShardedSession, parse_token
from .writers import ANY_REGION, DotAllocator, WriterRegistry, parse_writer

# Every command replies within this time.
_REPLY_TIMEOUT_SECONDS = 5.0
_SESSION_CHECK = 0x86
_UNSENT_ERROR = WrongRegionError("no address is in the region of the increment's writer")
_HELD_ERROR = RefusedError("not sent, because an earlier update of its key is refused or unknown", "earlier_update")
_LAGGING_REPLICA_ERROR = RefusedError(
    "not sent, because the replica lacks the earlier fills or the seal of its key", "lagging"
)
_OVERSIZED_TOKEN_ERROR = InvalidRequestError(f"the session token exceeds the limit of {MAX_TOKEN_STREAMS} streams")
_FULL_REQUEST_ERROR = RefusedError("not sent, because other sessions' tokens filled the request", "request_budget")


class UpdateItem:
    """One update and the record of its attempts. The constructor validates the update."""

    __slots__ = (
        "allocator",
        "dot",
        "error",
        "has_unknown_attempt",
        "is_dot_unique",
        "is_finished",
        "is_ordered",
        "keyspace",
        "may_have_effect",
        "packed",
        "predecessors",
        "required_token",
        "seal",
        "session",
        "update",
        "wrong_regions",
    )

    def __init__(self, update: Update, session: ShardedSession, *, is_ordered: bool = False) -> None:
        if not isinstance(update, Update):
            raise TypeError(f"update must be an Update, not {type(update).__name__}")
        self.may_have_effect = isinstance(update, Retry)
        self.is_dot_unique = isinstance(update, Retry) and update.is_dot_unique
        self.has_unknown_attempt = False
        """Like `may_have_effect`, but only for the attempts of this call."""
        self.required_token: SessionToken | None = None
        """What a replica's state must cover before this update is sent to it."""
        while isinstance(update, Retry):
            if isinstance(update, FillRetry):
                self.required_token = next(iter(parse_token(update.required_token)), None)
            update = update.update
        self.update = update
        self.packed = update.pack_item()
        self.session = session
        self.is_ordered = is_ordered
        """Whether the items of its request are those of one call, and not of concurrent ones."""
        self.is_finished = False
        self.error: CommandError | None = _UNSENT_ERROR
        """The last error, or `None` once the update is acknowledged."""
        self.dot: Dot | None = None
        self.keyspace: bytes | None = None
        """Set for an increment whose dot the client assigns."""
        self.allocator: DotAllocator | None = None
        self.wrong_regions: tuple[str, ...] = ()
        """The regions that have replied that the writer of the dot belongs to another."""
        self.predecessors: Sequence[UpdateItem] = ()
        """The items that must be finished before this one is sent."""
        self.seal: UpdateItem | None = None
        """An earlier `Seal` of the key, which precedes this item in every request."""
        if isinstance(update, Increment):
            self.dot = update.dot
            if update.dot is None and self.may_have_effect:
                raise InvalidRequestError("the increment in a Retry has no dot, so it could count twice")
            if update.dot is None:
                self.keyspace = self.get_keyspace()

    def get_key(self) -> bytes:
        return Reader(self.packed[1:]).read_bytes()

    def get_keyspace(self) -> bytes:
        return self.get_key().partition(b":")[0]

    def is_held(self) -> bool:
        return not self.is_finished and not all(item.is_settled() for item in self.predecessors)

    def is_settled(self) -> bool:
        """A permanent error can leave the outcome unknown. After `EXPIRED`, the caller may repeat it with another dot."""
        is_unknown = self.may_have_effect and not isinstance(self.error, SealedError | None)
        return self.is_finished and not is_unknown and not isinstance(self.error, ExpiredError)

    def is_sendable(self, region: str) -> bool:
        """The writer of a caller's dot does not show whether other regions accept it, so a replica there has to tell."""
        if self.is_finished or self.dot is None or self.dot.writer.region in (region, ANY_REGION):
            return not self.is_finished
        has_been_tried = self.may_have_effect or self.error is not _UNSENT_ERROR
        return has_been_tried and not self.is_dot_unique and region not in self.wrong_regions

    def record_connect_error(self, error: CommandError) -> None:
        if not self.is_finished and (self.error is _UNSENT_ERROR or not error.is_transient):
            self.error = error

    def record_reply(self, result: object, region: str) -> None:
        """The `WRONGREGION` of a foreign region says less than the earlier error."""
        is_foreign = self.dot is not None and self.dot.writer.region not in (region, ANY_REGION)
        if is_foreign and isinstance(result, WrongRegionError):
            self.wrong_regions += (region,)
        else:
            self.record_result(result if isinstance(result, CommandError) else None)

    def record_result(self, error: CommandError | None) -> None:
        if self.allocator is not None and error is not None:
            self.allocator.record_failure(error)
        if isinstance(error, DuplicateError) and self.is_dot_unique:
            error = None
        elif isinstance(error, UnknownOutcomeError):
            self.may_have_effect = self.has_unknown_attempt = True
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
            return type(self.error)(self.error.message, self.error.reason)
        if isinstance(self.error, UnknownOutcomeError):
            error = UnknownOutcomeError(self.error.message, self.error.reason)
        else:
            error = UnknownOutcomeError(f"an earlier attempt may have taken effect; then: {self.error}")
        update = replace(self.update, dot=self.dot) if isinstance(self.update, Increment) else self.update
        if not self.is_finished and self.required_token is not None:
            error.retry = FillRetry(update, self.is_dot_unique, self.required_token.format_text())
        elif not self.is_finished:
            error.retry = Retry(update, self.is_dot_unique)
        return error


def _join_tokens(token: SessionToken | None, other: SessionToken | None) -> SessionToken | None:
    return token or other if token is None or other is None or token is other else token.join_token(other)


def _assign_order(items: Sequence[UpdateItem], chunks: Sequence[slice]) -> None:
    """Sets `predecessors` and `seal`. The `Fill` items of one key and one chunk share their requests."""
    if not any(isinstance(item.update, Seal | Fill) for item in items):
        return
    earlier_items: dict[bytes, list[UpdateItem]] = {}
    seals: dict[bytes, UpdateItem] = {}
    fills_of_earlier_chunks: dict[bytes, UpdateItem] = {}
    for chunk in chunks:
        last_fills = {}
        # A `FeedAck` changes no value, and is retried until its event has fired.
        for item in (item for item in items[chunk] if not isinstance(item.update, FeedAck)):
            key = item.get_key()
            if (seal := seals.get(key)) is not None:
                item.seal = seal
            elif isinstance(item.update, Seal):
                item.predecessors, seals[key] = earlier_items.pop(key, ()), item
            else:
                earlier_items.setdefault(key, []).append(item)
            if isinstance(item.update, Fill):
                last_fills[key] = item
                if key in fills_of_earlier_chunks:
                    item.predecessors = (fills_of_earlier_chunks[key],)
        fills_of_earlier_chunks |= last_fills


def _find_held_items(items: Sequence[UpdateItem]) -> set[UpdateItem]:
    held_items = {item for item in items if item.predecessors and item.is_held()}
    # Only a `Seal` of an earlier chunk can be unfinished and get no further attempt.
    seals = {item.seal for item in items if item.seal is not None and not item.seal.is_finished}
    held_seals = seals & held_items | seals.difference(items)
    return held_items | {item for item in items if item.seal in held_seals and not item.is_finished}


def _find_late_fills(items: Sequence[UpdateItem]) -> set[UpdateItem]:
    """Returns the unfinished `Fill` items after an acknowledged `Fill` or `Seal` of their key, which may have closed it.

    Another replica may lack the fills of other calls. It would then accept such an item, and dispute the round.
    """
    if all(item.is_finished for item in items):
        return set()
    filled_keys, late_fills = set(), set()
    for item in (item for item in items if isinstance(item.update, Fill | Seal)):
        if item.error is None:
            filled_keys.add(item.get_key())
        elif isinstance(item.update, Fill) and not item.is_finished and item.get_key() in filled_keys:
            late_fills.add(item)
    return late_fills


def _find_fills_after_unknown(items: Sequence[UpdateItem]) -> dict[UpdateItem, bool]:
    """Returns the unfinished `Fill` items after a `Fill` or `Seal` of their key that has had an unknown attempt.

    That attempt may have closed the round, and no token covers it. Its repetition closes the round again at a replica
    that has the earlier fills, so such an item needs one that covers its session. Other sessions may have filled slots
    too, so an item gets no further attempt if it contradicts an earlier one, which its value in the result tells.
    """
    if all(item.is_finished for item in items) or not items[0].is_ordered:
        return {}
    unknown_keys, fills = set(), {}
    first_items: dict[bytes, bytes] = {}
    for item in (item for item in items if isinstance(item.update, Fill | Seal)):
        if isinstance(item.update, Fill):
            slot = replace(item.update, value=b"").pack_item()
            is_contradiction = first_items.setdefault(slot, item.packed) != item.packed
            if not item.is_finished and item.get_key() in unknown_keys:
                fills[item] = is_contradiction
        if item.may_have_effect:
            unknown_keys.add(item.get_key())
    return fills


def _add_repetitions(chunk_items: Sequence[UpdateItem], items: list[UpdateItem]) -> list[UpdateItem]:
    """Returns `items`, which are among `chunk_items`, behind the acknowledged updates that may have closed their keys."""
    if len(items) == len(chunk_items) and not any(item.seal for item in items):
        return items
    sent_items = set(items)
    seals = dict.fromkeys(item.seal for item in items if item.seal is not None and item.seal.error is None)
    fill_keys = set()
    reversed_items = []
    for item in reversed(chunk_items):
        is_fill = isinstance(item.update, Fill)
        if is_fill and item in sent_items:
            fill_keys.add(item.get_key())
        if item in sent_items or item in seals or (is_fill and item.error is None and item.get_key() in fill_keys):
            seals.pop(item, None)
            reversed_items.append(item)
    return [*seals, *reversed(reversed_items)]


def _omit_excess_sessions(cluster_id: int, items: list[UpdateItem]) -> list[UpdateItem]:
    """Returns the items whose tokens fit one request, which may have to join them. Records an error for the others."""
    tokens = {session: session.get_part(cluster_id).token for session in dict.fromkeys(item.session for item in items)}
    frontiers = {session: token.frontier for session, token in tokens.items() if token is not None}
    if sum(map(len, frontiers.values())) <= MAX_TOKEN_STREAMS:
        return items
    streams: set[int] = set()
    errors: dict[ShardedSession, CommandError] = {}
    for session, frontier in sorted(frontiers.items(), key=lambda entry: len(entry[1])):
        if len(streams) + sum(stream not in streams for stream in frontier) <= MAX_TOKEN_STREAMS:
            streams.update(frontier)
        else:
            errors[session] = _OVERSIZED_TOKEN_ERROR if len(frontier) > MAX_TOKEN_STREAMS else _FULL_REQUEST_ERROR
    for item in items:
        if item.session in errors:
            item.record_result(errors[item.session])
    return [item for item in items if item.session not in errors]


async def _check_token_coverage(route: Route, token: SessionToken | None, key: bytes) -> bool:
    """Returns whether the replica of `route` has the positions of `token` that the keyspace of `key` depends on.

    A query of a keyspace with `survives = "region"` waits for no ordinary region. A session check needs no right `read`.
    """
    reply = await route.exchange_request(QueryRequest(pack_target(_SESSION_CHECK, key), 1, 0, token))
    return reply.token is not None


async def _omit_uncovered_fills(route: Route, items: list[UpdateItem]) -> list[UpdateItem]:
    """Refuses the items with a `required_token`, unless the replica covers all of their keyspace. Returns the others."""
    items_by_keyspace: dict[bytes, list[UpdateItem]] = {}
    for item in items:
        if item.required_token is not None:
            items_by_keyspace.setdefault(item.get_keyspace(), []).append(item)
    uncovered_items = set()
    for keyspace_items in items_by_keyspace.values():
        tokens = {id(item.required_token): item.required_token for item in keyspace_items}
        token = reduce(_join_tokens, tokens.values(), None)
        if not await _check_token_coverage(route, token, keyspace_items[0].get_key()):
            uncovered_items.update(keyspace_items)
    for item in uncovered_items:
        item.record_result(_LAGGING_REPLICA_ERROR)
    return [item for item in items if item not in uncovered_items]


class _UpdateOperation:
    def __init__(
        self,
        router: Router,
        items: Sequence[UpdateItem],
        fill_tokens: dict[bytes, SessionToken | None],
        writers: WriterRegistry,
        on_progress: Callable[[], None],
        lost_seconds: float,
    ) -> None:
        """`fill_tokens` has, by key, a token that covers the call's acknowledged fills and seals, also those of `items`.

        `lost_seconds` is the time that earlier chunks have spent on failures, which is not available for retries.
        """
        self._router = router
        self._items = items
        self._fill_tokens = fill_tokens
        self._require_fills(items)
        self._writers = writers
        self._on_progress = on_progress
        self.held_items = _find_held_items(items)
        self._abandoned_fills: set[UpdateItem] = set()
        """They get no further attempt, because that could dispute a closed round."""
        self._finality_region: str | None = None
        """The region that has replied that seals wait. Another one could accept such an update, and the session would
        then cover both sides of a partition."""
        self.has_failed = False
        """Whether an attempt has left an item unfinished."""
        self._retry_end = router.compute_deadline() - lost_seconds
        self._finality_retry_end = self._retry_end - _REPLY_TIMEOUT_SECONDS
        """A later wait for seals would be cut short, and its replica would look failed."""

    def _require_fills(self, items: Iterable[UpdateItem]) -> None:
        for item in items if self._fill_tokens else ():
            if isinstance(item.update, Fill):
                item.required_token = _join_tokens(item.required_token, self._fill_tokens.get(item.get_key()))

    def is_finished(self) -> bool:
        return all(item.is_finished for item in self._items)

    def accepts_region(self, region: str) -> bool:
        if self.has_failed and self._router.transport.get_time() >= self._retry_end:
            return False
        return any(self._is_sendable(item, region) for item in self._items)

    def _is_sendable(self, item: UpdateItem, region: str) -> bool:
        if is_awaiting_finality(item.error) and (
            region != self._finality_region or self._router.transport.get_time() > self._finality_retry_end
        ):
            return False
        return item.is_sendable(region) and item not in self.held_items and item not in self._abandoned_fills

    def record_connect_error(self, error: CommandError) -> None:
        for item in self._items:
            item.record_connect_error(error)

    async def run_attempt(self, route: Route) -> None:
        if (error := await self._router.refresh_origins(route)) is not None:
            return self.record_connect_error(error)
        held_items = self.held_items
        await self._send_items(route, self._items)
        if len(self.held_items) < len(held_items):
            await self._send_items(route, [item for item in self._items if item in held_items])
        self.has_failed |= not self.is_finished()

    async def _send_items(self, route: Route, candidates: Sequence[UpdateItem]) -> None:
        items = await self._prepare_items(route, candidates)
        grown_sessions = []
        session_token = self._items[0].session.get_part(route.identity.cluster_id).token
        if items:
            sent_items = _add_repetitions(self._items, items)
            packed = pack_updates((item.packed, item.dot) for item in sent_items)
            sessions = {item.session for item in sent_items}
            parts = {session: session.get_part(route.identity.cluster_id) for session in sessions}
            request = UpdateRequest(packed, len(sent_items), [parts[item.session].token for item in sent_items])
            reply = await route.exchange_request(request)
            for item, result in zip(sent_items, reply.results, strict=True):
                if not item.is_finished:
                    item.record_reply(result, route.identity.region)
            if any(map(is_awaiting_finality, reply.results)):
                self._finality_region = route.identity.region
            # The token of a replica that only refused would tie a session to that replica's state needlessly.
            if reply.token is not None:
                closing_items = (item for item in items if isinstance(item.update, Fill | Seal) and item.error is None)
                for key in {item.get_key() for item in closing_items}:
                    self._fill_tokens[key] = _join_tokens(self._fill_tokens.get(key), reply.token)
                for session in {item.session for item in items if item.is_finished}:
                    parts[session].join_token(reply.token)
                    if parts[session].begin_compaction(reply.token):
                        grown_sessions.append(parts[session])
        late_fills = _find_late_fills(self._items)
        self._require_fills(late_fills)
        self._abandoned_fills = {item for item in late_fills if isinstance(item.error, UnknownOutcomeError)}
        for item, is_contradiction in _find_fills_after_unknown(self._items).items():
            item.required_token = _join_tokens(item.required_token, session_token)
            if is_contradiction:
                self._abandoned_fills.add(item)
        if self.held_items:
            self.held_items = _find_held_items(self._items)
        self._on_progress()
        # Only the reply to a query removes retired streams from a token.
        for part in grown_sessions:
            sent_token = part.token
            if (token := (await route.exchange_request(QueryRequest(b"", 0, 0, sent_token))).token) is not None:
                part.advance_token(sent_token, token)

    async def _prepare_items(self, route: Route, candidates: Sequence[UpdateItem]) -> list[UpdateItem]:
        """Returns the items for this attempt, and assigns a dot of its replica to each increment that has none."""
        candidates = [item for item in candidates if self._is_sendable(item, route.identity.region)]
        candidates = await _omit_uncovered_fills(route, _omit_excess_sessions(route.identity.cluster_id, candidates))
        keyspaces = {item.keyspace for item in candidates if item.keyspace is not None and item.dot is None}
        allocators = {keyspace: await self._get_allocator(route, keyspace) for keyspace in keyspaces}
        items = []
        for item in candidates:
            if item.keyspace is not None and item.dot is None:
                allocator = allocators[item.keyspace]
                if isinstance(allocator, CommandError):
                    item.record_result(allocator)
                    continue
                item.allocator, item.dot, item.is_dot_unique = allocator, allocator.allocate_dot(), True
            items.append(item)
        return items

    async def _get_allocator(self, route: Route, keyspace: bytes) -> DotAllocator | CommandError:
        if (allocator := self._writers.find_allocator(route.address, route.identity.region, keyspace)) is not None:
            return allocator
        request = self._writers.get_writer_request(keyspace)
        reply = await route.exchange_request(request)
        self._writers.record_spanning_keyspaces(reply.results[0])
        if (better_request := self._writers.get_writer_request(keyspace)) is not request:
            reply = await route.exchange_request(better_request)
        try:
            return self._writers.add_writer(
                route.address, route.identity.region, keyspace, parse_writer(reply.results[0])
            )
        except (UnknownOutcomeError, ProtocolError) as error:
            # Only a request for a writer ID was lost, not an update.
            return RefusedError(f"cannot create a writer: {error}")
        except CommandError as error:
            return error


async def run_updates(
    router: Router, writers: WriterRegistry, items: Sequence[UpdateItem], on_progress: Callable[[], None]
) -> None:
    """Sends `items`, in several requests if there are many. Calls `on_progress` after each attempt."""
    chunks = list(split_into_chunks([len(item.packed) for item in items]))
    _assign_order(items, chunks)
    fill_tokens: dict[bytes, SessionToken | None] = {}
    lost_seconds = 0.0
    for chunk in chunks:
        operation = _UpdateOperation(router, items[chunk], fill_tokens, writers, on_progress, lost_seconds)
        start_time = router.transport.get_time()
        sessions = {item.session for item in items[chunk]}
        may_skip_region = all(start_time < session.get_failover_end() for session in sessions)
        try:
            await router.run_operation(operation, is_update=True, may_skip_region=may_skip_region)
        finally:
            _require_seals(items[chunk], fill_tokens)
        if operation.has_failed:
            lost_seconds += router.transport.get_time() - start_time
        for item in operation.held_items:
            item.record_result(_HELD_ERROR)
        if not any(item.is_finished for item in items[chunk]):
            # Each further chunk would add a request timeout.
            reason = f"not sent, because earlier updates of the batch failed: {items[chunk.start].error}"
            abandon_items(items[chunk.stop :], reason)
            return


def _require_seals(items: Sequence[UpdateItem], fill_tokens: dict[bytes, SessionToken | None]) -> None:
    """The caller's retry lacks an acknowledged `Seal`, so it needs a replica that has applied that."""
    for item in items:
        if not item.is_finished and item.seal is not None and item.seal.error is None:
            item.required_token = _join_tokens(item.required_token, fill_tokens.get(item.get_key()))


def abandon_items(items: Sequence[UpdateItem], reason: str) -> None:
    """Records that the unfinished `items` get no further attempt."""
    error = RefusedError(reason)
    for item in items:
        if not item.is_finished:
            item.record_result(error)
