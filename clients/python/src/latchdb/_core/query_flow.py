"""Sends queries with the session's token, and advances the token with their answers."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Sequence
from typing import TypeVar, cast

from ..answers import NOT_YET_KNOWN, FeedPage, Page, Sealed
from ..errors import CommandError, InvalidRequestError, LaggingError, ProtocolError, RefusedError, UnknownOutcomeError
from ..queries import Feed, Final, Outcome, Query
from .batch import AdminRequest, QueryRequest, split_into_chunks
from .connection import ReplicaIdentity
from .encoding import MAX_WAIT_SECONDS
from .routing import Route, Router
from .session import Session

_Answer = TypeVar("_Answer")

# A replica that is behind the session holds a query for its whole wait. Shorter waits let the client fail over.
_MAX_REQUEST_WAIT_SECONDS = 5.0
# As long as the longest demotion.
_FAILOVER_SECONDS = 30.0
# A replica holds a query for 2 s before it replies `LAGGING`. After this many in one region, another region gets one attempt.
_MAX_LAGGING_COUNT = 3
_UNSENT_ERROR = RefusedError("the request was not sent")


class _ReadOperation:
    """An operation without effects, which may be repeated at any replica."""

    def __init__(self, item_count: int) -> None:
        self.results: list[object] = [_UNSENT_ERROR] * item_count
        self._open_indexes = list(range(item_count))

    def is_finished(self) -> bool:
        return not self._open_indexes

    def accepts_region(self, region: str) -> bool:
        return True

    def record_connect_error(self, error: CommandError) -> None:
        for index in self._open_indexes:
            if self.results[index] is _UNSENT_ERROR or not error.is_transient:
                self.results[index] = error

    def _record_results(self, results: Sequence[object]) -> None:
        """Stores one result per open item. An item stays open while its result is a transient error."""
        indexes, self._open_indexes = self._open_indexes, []
        for index, result in zip(indexes, results, strict=True):
            if not isinstance(result, UnknownOutcomeError):
                self.results[index] = result
            elif not isinstance(self.results[index], LaggingError):
                # An attempt without a reply says less than an earlier `LAGGING`.
                self.results[index] = RefusedError(result.message)
            if isinstance(result, CommandError) and result.is_transient:
                self._open_indexes.append(index)


class _ConnectOperation(_ReadOperation):
    async def run_attempt(self, route: Route) -> None:
        self._record_results([route.identity])


class _AdminOperation(_ReadOperation):
    def __init__(self, request: AdminRequest) -> None:
        super().__init__(1)
        self._request = request

    async def run_attempt(self, route: Route) -> None:
        self._record_results((await route.exchange_request(self._request)).results)


class _QueryOperation(_ReadOperation):
    def __init__(
        self, router: Router, session: Session, items: Sequence[bytes], wait_end: float, *, is_feed_read: bool
    ) -> None:
        super().__init__(len(items))
        self._is_feed_read = is_feed_read
        self._router = router
        self._session = session
        self._items = items
        self._wait_end = wait_end
        self._first_region: str | None = None
        self._lagging_counts: Counter[str] = Counter()
        """By region."""

    def accepts_region(self, region: str) -> bool:
        is_exhausted = len(self._lagging_counts) == 1 and self._lagging_counts[region] >= _MAX_LAGGING_COUNT
        return not (is_exhausted and self._router.has_endpoint_outside(region))

    async def run_until_decided(self) -> None:
        """Repeats the undecided queries until the wait ends or an error occurs."""
        while True:
            now = self._router.transport.get_time()
            may_skip_region = now < self._session.failover_end or self._is_feed_failed_over(now)
            await self._router.run_operation(self, self._get_remaining_seconds(), may_skip_region=may_skip_region)
            if not self.is_finished() or self._get_remaining_seconds() == 0:
                return
            self._open_indexes = [index for index, result in enumerate(self.results) if _is_undecided(result)]
            if self.is_finished():
                return

    def _is_feed_failed_over(self, now: float) -> bool:
        return self._is_feed_read and now < self._session.feed_failover_end

    def _get_remaining_seconds(self) -> float:
        return max(self._wait_end - self._router.transport.get_time(), 0.0)

    async def run_attempt(self, route: Route) -> None:
        sent_token = self._session.token
        items = b"".join([self._items[index] for index in self._open_indexes])
        wait_ms = math.ceil(min(self._get_remaining_seconds(), _MAX_REQUEST_WAIT_SECONDS) * 1000)
        start_time = self._router.transport.get_time()
        reply = await route.exchange_request(QueryRequest(items, len(self._open_indexes), wait_ms, sent_token))
        self._record_results(reply.results)
        if any(isinstance(result, LaggingError) for result in reply.results):
            self._lagging_counts[route.identity.region] += 1
        self._first_region = self._first_region or route.identity.region
        has_left_region = route.identity.region != self._first_region
        failover_end = self._router.transport.get_time() + _FAILOVER_SECONDS
        # An empty page from across a partition reveals no event, and its token would split the session.
        is_empty_page = self._is_feed_read and all(map(_is_undecided, reply.results))
        if is_empty_page and has_left_region:
            self._session.feed_failover_end = failover_end
        elif not (is_empty_page and self._is_feed_failed_over(start_time)):
            if reply.token is not None:
                self._session.advance_token(sent_token, reply.token)
            if self.is_finished() and has_left_region:
                self._session.failover_end = failover_end
        # Only an isolated or lagging replica ends a wait early. The margin allows for its clock rate.
        elapsed_ms = (self._router.transport.get_time() - start_time) * 1000
        if elapsed_ms < 0.99 * wait_ms and any(map(_is_undecided, reply.results)):
            route.demote_replica()


def _is_undecided(result: object) -> bool:
    return result is NOT_YET_KNOWN or (isinstance(result, FeedPage) and not result.events)


async def connect_replica(router: Router) -> ReplicaIdentity | CommandError:
    """Returns the identity of the first replica that accepts a connection."""
    operation = _ConnectOperation(1)
    await router.run_operation(operation)
    return cast("ReplicaIdentity | CommandError", operation.results[0])


async def run_admin_request(router: Router, request: AdminRequest) -> object:
    """Returns the decoded JSON reply or a `CommandError`. `request` must be safe to repeat."""
    operation = _AdminOperation(request)
    await router.run_operation(operation)
    return operation.results[0]


def validate_wait(wait_seconds: float) -> None:
    if not 0 <= wait_seconds <= MAX_WAIT_SECONDS:
        raise InvalidRequestError(f"wait_seconds {wait_seconds} is out of range: expected 0 to {MAX_WAIT_SECONDS}")


def pack_queries(queries: Sequence[Query[object]]) -> list[bytes]:
    for query in queries:
        if not isinstance(query, Query):
            raise TypeError(f"query must be a Query, not {type(query).__name__}")
    return [query.pack_item() for query in queries]


async def run_queries(
    router: Router, session: Session, queries: Sequence[Query[_Answer]], items: Sequence[bytes], wait_end: float
) -> list[_Answer]:
    """Returns one answer per query, or raises the first error. `items` are the packed `queries`."""
    answers: list[_Answer] = []
    for chunk in split_into_chunks([len(item) for item in items]):
        is_feed_read = all(isinstance(query, Feed) for query in queries[chunk])
        operation = _QueryOperation(router, session, items[chunk], wait_end, is_feed_read=is_feed_read)
        await operation.run_until_decided()
        for query, result in zip(queries[chunk], operation.results, strict=True):
            if isinstance(query, (Final, Outcome)) and isinstance(result, Page):
                result = await _read_remaining_pages(router, session, query, result)
            answers.append(query.convert_result(result))
    return answers


async def _read_remaining_pages(router: Router, session: Session, query: Final | Outcome, page: Page) -> Sealed:
    """The session keeps the key final on any replica that serves a later page."""
    value = page.value
    while page.next_cursor is not None:
        page_query = query.build_page_query(page.next_cursor)
        [next_page] = await run_queries(router, session, [page_query], [page_query.pack_item()], -math.inf)
        if not isinstance(next_page, Page):
            raise ProtocolError(f"the page at cursor {page.next_cursor} of a sealed key is {next_page!r}")
        page = next_page
        if isinstance(value, list):
            value.extend(page.get_list())
        elif isinstance(value, dict):
            value.update(page.get_entries())
    return Sealed(value)
