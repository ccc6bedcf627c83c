"""Selects the replica for each attempt of a request, and paces the attempts."""

from __future__ import annotations

import math
import random
import ssl
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from ..errors import (
    CommandError,
    InvalidRequestError,
    NoAuthError,
    RefusedError,
    UnknownOutcomeError,
    WrongRegionError,
)
from ..options import ClientOptions
from .batch import AdminRequest, QueryRequest, Reply, Request
from .connection import ReplicaIdentity
from .transport import CONNECTION_ERRORS, Address, Transport, parse_address

_MIN_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 0.64
_MIN_DEMOTION_SECONDS = 1.0
_MAX_DEMOTION_SECONDS = 30.0
# A probe of an unresponsive replica delays the request that makes it. This factor keeps that below 5% of the time.
_DEMOTION_PER_LOST_SECOND = 20
# About as long as the replacement of an origin takes. An outdated list only costs a hop.
_ORIGIN_REFRESH_SECONDS = 1.0
# Several times a normal acknowledgement. A replica that is wrongly taken for stalled only gets fewer updates.
_STALL_SECONDS = 0.05
# A region of at most this size has no learners, and its addresses are tried in their order.
_MAX_SMALL_REGION_SIZE = 6
# How often a request fails in a region before the refusals of other requests can move it to a later one.
_MIN_REGION_ATTEMPT_COUNT = 2
_LIST_ORIGINS_REQUEST = AdminRequest({"request": "list_origins"})


@dataclass(eq=False)
class _Endpoint:
    """One address. Threads update it without a lock, because a lost update affects only the order of attempts."""

    address: Address
    name: str | None = None
    region: str | None = None
    random_rank: float = field(default_factory=random.random)
    """Keeps the clients of a failed replica from all moving to the same one."""
    demoted_until: float = -math.inf
    has_failed: bool = False
    """Whether the last attempt failed. Once the demotion ends, the first attempt of a request probes the address."""
    has_refused: bool = False
    """Whether the last failure may concern only its request: an error in a reply, or a timeout at a responsive replica."""
    unanswered_since: float = math.inf
    """When the first update or admin request was sent since the last exchange ended."""

    def is_stalled(self, now: float) -> bool:
        return now > self.unanswered_since + _STALL_SECONDS

    def demote_endpoint(self, now: float, lost_seconds: float, has_refused: bool) -> None:
        duration = max(lost_seconds * _DEMOTION_PER_LOST_SECOND, _MIN_DEMOTION_SECONDS)
        self.demoted_until = now + min(duration, _MAX_DEMOTION_SECONDS)
        self.has_failed, self.has_refused = True, has_refused

    def get_rank(self, now: float, is_retry: bool) -> tuple[bool, bool]:
        """A retry probes no further address, because a few lost machines would take the whole request timeout."""
        return self.demoted_until > now, is_retry and self.has_failed


@dataclass(frozen=True)
class Route:
    """A connection to the replica of one attempt."""

    address: Address
    identity: ReplicaIdentity
    exchange_request: Callable[[Request], Awaitable[Reply]]
    """If the connection fails, every result of the reply is an `UnknownOutcomeError`."""
    demote_replica: Callable[[], None]
    """Makes later attempts prefer other replicas."""


class Operation(Protocol):
    """A request that may need several attempts."""

    def is_finished(self) -> bool: ...

    def accepts_region(self, region: str) -> bool:
        """Whether an unfinished item may be sent to `region`."""

    async def run_attempt(self, route: Route) -> None: ...

    def record_connect_error(self, error: CommandError) -> None:
        """Records an attempt that sent nothing."""


class Router:
    """Routes within one shard."""

    def __init__(
        self, addresses: list[str], options: ClientOptions, transport: Transport, cluster_id: int | None = None
    ) -> None:
        """Without a `cluster_id`, the first replica that answers determines it, unless that belongs to one of several shards.
        Any shard can list them all, so the failure of the first must not exclude the others."""
        self.addresses = addresses
        self._endpoints = [_Endpoint(parse_address(text)) for text in addresses]
        self._options = options
        self._cluster_id = cluster_id
        self._origin_names: list[str] = []
        self._origins_requested_at = -math.inf
        self.transport = transport

    def adopt_endpoints(self, previous: Router) -> None:
        """Keeps what `previous` knows about the addresses that both have."""
        known = {endpoint.address: endpoint for endpoint in previous._endpoints}
        self._endpoints = [known.get(endpoint.address, endpoint) for endpoint in self._endpoints]

    def compute_deadline(self) -> float:
        """Returns when an operation that starts now, and does not wait, times out."""
        return self.transport.get_time() + self._options.request_timeout_seconds

    def has_failed_endpoint(self) -> bool:
        return not self._endpoints or any(endpoint.has_failed for endpoint in self._endpoints)

    def have_all_endpoints_failed(self) -> bool:
        return all(endpoint.has_failed for endpoint in self._endpoints)

    def has_endpoint_outside(self, region: str) -> bool:
        """Whether an address that has not failed may be outside `region`."""
        return any(endpoint.region != region and not endpoint.has_failed for endpoint in self._endpoints)

    async def refresh_origins(self, route: Route) -> CommandError | None:
        """Asks the replica of `route` for the origins of its region, if that is due. Returns a connection failure."""
        now = self.transport.get_time()
        if len(self._endpoints) > 1 and now >= self._origins_requested_at + _ORIGIN_REFRESH_SECONDS:
            self._origins_requested_at = now
            match (await route.exchange_request(_LIST_ORIGINS_REQUEST)).results[0]:
                case {"origins": list(names)}:
                    self._origin_names = names
                case UnknownOutcomeError() as error:
                    return RefusedError(error.message)
        return None

    def _prefer_origin(self, endpoint: _Endpoint, endpoints: Sequence[_Endpoint], now: float) -> _Endpoint:
        """Replaces a learner or a stalled origin with an origin of its region, or with an address that may be one."""
        is_learner = endpoint.name is not None and bool(self._origin_names) and endpoint.name not in self._origin_names
        if not is_learner and not endpoint.is_stalled(now):
            return endpoint
        working = [entry for entry in endpoints if not entry.has_failed and not entry.is_stalled(now)]
        usable = [entry for entry in working if entry.region in (None, endpoint.region)]
        origins = [entry for entry in usable if entry.name in self._origin_names]
        unknown = next((entry for entry in usable if entry.name is None), endpoint)
        return min(origins, key=lambda entry: (entry.name != self._origin_names[0], entry.random_rank), default=unknown)

    def _list_region_endpoints(self, region: str) -> list[_Endpoint]:
        """Addresses are in order of preference, so one that is not known yet counts until another region has begun."""
        endpoints = []
        previous_region = region
        for endpoint in self._endpoints:
            previous_region = endpoint.region or previous_region
            if previous_region == region:
                endpoints.append(endpoint)
        return endpoints

    def _choose_substitute(self, candidates: Sequence[_Endpoint]) -> _Endpoint:
        """Replaces the first of the equally ranked `candidates` with a random learner, if its region is large."""
        first = candidates[0]
        members = [] if first.region is None else self._list_region_endpoints(first.region)
        if len(members) <= _MAX_SMALL_REGION_SIZE:
            return first
        return min(
            set(members) & set(candidates), key=lambda entry: (entry.name in self._origin_names, entry.random_rank)
        )

    def _select_endpoint(
        self,
        usable: Sequence[_Endpoint],
        attempt_counts: Counter[_Endpoint],
        now: float,
        is_update: bool,
        may_skip_region: bool,
    ) -> tuple[_Endpoint, str | None]:
        """Also returns the region that the endpoint must turn out to be in, if any."""
        retry_count = attempt_counts.total()
        ranks = {entry: (attempt_counts[entry], entry.get_rank(now, retry_count > 0)) for entry in usable}
        best = min(ranks, key=ranks.__getitem__)
        region = None if may_skip_region else _find_skipped_region(usable[: usable.index(best)], attempt_counts)
        if region is not None and region != best.region:
            # An address that is not known yet may be in another region, so it needs a retry to spare.
            if best.region is None and retry_count < self._options.max_retry_count:
                return best, region
            usable = [entry for entry in usable if entry.region == region and entry.has_refused]
            best = min(usable, key=ranks.__getitem__)
        # A substitute may be in another region, so it needs a retry to spare.
        if best is self._endpoints[0] or retry_count >= self._options.max_retry_count:
            return best, best.region if is_update else None
        return self._choose_substitute([entry for entry in usable if ranks[entry] == ranks[best]]), best.region

    async def run_operation(
        self, operation: Operation, wait_seconds: float = 0.0, *, is_update: bool = False, may_skip_region: bool = False
    ) -> None:
        """Makes attempts until `operation` is finished, or the time, the retries or the usable replicas run out.

        `may_skip_region` lets it avoid a region because of the refusals that other operations have got there.
        """
        deadline = self.compute_deadline() + wait_seconds
        attempt_counts: Counter[_Endpoint] = Counter()
        endpoints = list(self._endpoints)
        if not endpoints:
            operation.record_connect_error(RefusedError("no replica of the shard is known", "shard_unavailable"))
        retry_count = 0
        while True:
            usable = [entry for entry in endpoints if entry.region is None or operation.accepts_region(entry.region)]
            if not usable:
                return
            now = self.transport.get_time()
            endpoint, region = self._select_endpoint(usable, attempt_counts, now, is_update, may_skip_region)
            if is_update and retry_count == 0 and self._options.max_retry_count > 0:
                endpoint = self._prefer_origin(endpoint, usable, now)
            backoff = _compute_backoff(attempt_counts[endpoint], retry_count)
            # An attempt that starts just before the deadline would turn a refusal into an unknown outcome.
            if retry_count > self._options.max_retry_count or (retry_count > 0 and now + 2 * backoff >= deadline):
                return
            if backoff > 0:
                await self.transport.sleep_for(backoff)
            attempt_counts[endpoint] += 1
            retry_count += 1
            was_region_unknown = endpoint.region is None
            error = await self._run_attempt(operation, endpoint, deadline, region)
            # A cached IP address may belong to another server by now, whose rejection says nothing about this one.
            if error is not None and not error.is_transient and self.transport.invalidate_lookup(endpoint.address):
                error = await self._run_attempt(operation, endpoint, deadline, region)
            if error is not None:
                operation.record_connect_error(error)
                if not error.is_transient:
                    endpoints.remove(endpoint)
            elif operation.is_finished():
                return
            elif was_region_unknown and endpoint.region is not None and not operation.accepts_region(endpoint.region):
                # The attempt may only have learned the region, which `operation` can accept again later.
                attempt_counts[endpoint] -= 1

    async def _run_attempt(
        self, operation: Operation, endpoint: _Endpoint, deadline: float, region: str | None
    ) -> CommandError | None:
        """Sends nothing outside `region`, if that is given. Returns the reason if no connection could be made."""
        start_time = self.transport.get_time()

        def demote_endpoint(has_refused: bool = False) -> None:
            now = self.transport.get_time()
            endpoint.demote_endpoint(now, now - start_time, has_refused)

        try:
            connection = await self.transport.acquire_connection(endpoint.address, deadline)
        except CONNECTION_ERRORS as error:
            demote_endpoint()
            return _convert_connect_error(endpoint.address, error)

        async def exchange_request(request: Request) -> Reply:
            if not isinstance(request, QueryRequest):
                endpoint.unanswered_since = min(endpoint.unanswered_since, self.transport.get_time())
            try:
                reply = await connection.exchange_request(request, deadline)
            except CONNECTION_ERRORS as error:
                demote_endpoint(has_refused=isinstance(error, TimeoutError) and not connection.is_silent())
                return Reply([UnknownOutcomeError(f"no reply from {endpoint.address}: {error}")] * request.item_count)
            finally:
                endpoint.unanswered_since = math.inf
            if reply.results and all(map(_is_replica_failure, reply.results)):
                demote_endpoint(has_refused=True)
            else:
                endpoint.has_failed = False
            return reply

        try:
            identity = connection.get_identity()
            if self._cluster_id is None and not identity.is_sharded:
                self._cluster_id = identity.cluster_id
            if self._cluster_id is not None and identity.cluster_id != self._cluster_id:
                connection.discard_connection()
                return InvalidRequestError(
                    f"{endpoint.address} is in cluster {identity.cluster_id:016x}, expected {self._cluster_id:016x}"
                )
            endpoint.name, endpoint.region = identity.name, identity.region
            if region in (None, identity.region) and operation.accepts_region(identity.region):
                await operation.run_attempt(Route(endpoint.address, identity, exchange_request, demote_endpoint))
            return None
        finally:
            connection.release_connection()


def _find_skipped_region(skipped: Sequence[_Endpoint], attempt_counts: Counter[_Endpoint]) -> str | None:
    """Returns a region of the `skipped` endpoints that the request has to try itself.

    A reply from across a partition would split its session.
    """
    for endpoint in skipped:
        if endpoint.has_refused and attempt_counts[endpoint] == 0:
            attempt_count = sum(count for entry, count in attempt_counts.items() if entry.region == endpoint.region)
            if attempt_count < _MIN_REGION_ATTEMPT_COUNT:
                return endpoint.region
    return None


def _compute_backoff(endpoint_attempt_count: int, retry_count: int) -> float:
    """The first attempt at each replica is not delayed. Jitter keeps clients from retrying in step."""
    if endpoint_attempt_count == 0:
        return 0.0
    return min(_MIN_BACKOFF_SECONDS * 2.0 ** min(retry_count - 1, 16), _MAX_BACKOFF_SECONDS) * random.uniform(0.5, 1)


def is_awaiting_finality(result: object) -> bool:
    """Whether `result` says that seals wait. Every replica of the region would reply the same."""
    return isinstance(result, UnknownOutcomeError) and result.reason == "awaiting_finality"


def _is_replica_failure(result: object) -> bool:
    is_transient = isinstance(result, CommandError) and result.is_transient
    return is_transient and not isinstance(result, WrongRegionError) and not is_awaiting_finality(result)


def _convert_connect_error(address: Address, error: Exception) -> CommandError:
    if isinstance(error, CommandError):
        return type(error)(f"{address} rejected the connection: {error.message}")
    error_type = NoAuthError if isinstance(error, ssl.SSLCertVerificationError) else RefusedError
    return error_type(f"cannot connect to {address}: {error}")
