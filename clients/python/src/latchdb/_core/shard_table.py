"""Finds the shards of a cluster, and follows the replacement of their replicas. Without shards, there is one entry.

The slots of a shard never change, and its router uses only replicas with its cluster ID. An outdated address therefore
costs only time.
"""

from __future__ import annotations

import bisect
import random
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from ..errors import CommandError
from ..options import ClientOptions
from .batch import AdminRequest
from .process_local import ProcessLocal
from .query_flow import connect_replica, run_admin_request
from .routing import Router
from .shard_map import ShardListing, compute_slot, parse_listing
from .transport import Task, Transport, gather_results
from .writers import WriterRegistry

_LIST_SHARDS_REQUEST = AdminRequest({"request": "list_shards"})
# How often the replicas are listed again while one has failed.
_REFRESH_SECONDS = 3.0


@dataclass(eq=False)
class Shard:
    cluster_id: int
    router: Router
    writers: WriterRegistry = field(default_factory=WriterRegistry)


class ShardTable:
    def __init__(self, addresses: str | Sequence[str], options: ClientOptions, transport: Transport) -> None:
        addresses = [addresses] if isinstance(addresses, str) else list(addresses)
        if not addresses:
            raise ValueError("addresses is empty: expected at least one host:port")
        self.transport = transport
        self.shards: Sequence[Shard] = ()
        """Empty until `discover_shards` has succeeded."""
        self._options = options
        self._seed_router = Router(addresses, options, transport)
        self._listing = ShardListing([], [], "", [])
        self._replica_names: dict[str, str] = {}
        """The replica that has answered at each of the caller's addresses."""
        self._address_regions: dict[str, str | None] = dict.fromkeys(addresses)
        """The last known region of each of those addresses. It outlasts the removal of that address's replica."""
        self._order_seed = random.random()
        self._failure_counts: Counter[str] = Counter()
        """How often each address has failed together with all others of its router. A listing has no remote readiness."""
        self._refresh_time = 0.0
        self._listing_tasks: ProcessLocal[list[Task[None]]] = ProcessLocal(list)
        """Holds the latest one."""

    async def discover_shards(self) -> None:
        """Sets `shards`, or raises the reason why no replica answers. It needs one replica of any shard."""
        if len(self.shards) > 1 and (now := self.transport.get_time()) >= self._refresh_time:
            self._refresh_time = now + _REFRESH_SECONDS
            self._start_listing_task(self._refresh_addresses)
        if self.shards:
            return
        identity = await connect_replica(self._seed_router)
        if isinstance(identity, CommandError):
            raise identity
        if not identity.is_sharded:
            self.shards = self.shards or [Shard(identity.cluster_id, self._seed_router)]
        elif not self.shards:
            task = self._start_listing_task(self._create_shards)
            await self.transport.wait_for_any([task], None)
            task.result()

    def find_shard(self, key: bytes) -> int:
        """Returns the index of the shard of `key`. That is 0 until the shards are known."""
        return bisect.bisect_left(self._listing.last_slots, compute_slot(key)) if len(self.shards) > 1 else 0

    def _start_listing_task(self, build_coroutine: Callable[[], Coroutine[Any, Any, None]]) -> Task[None]:
        """Returns the running task instead, if there is one."""
        tasks = self._listing_tasks.get_value()
        if not tasks or tasks[0].done():
            tasks[:] = [self.transport.start_task(build_coroutine())]
        return tasks[0]

    async def _create_shards(self) -> None:
        self._listing = parse_listing(await run_admin_request(self._seed_router, _LIST_SHARDS_REQUEST))
        cluster_ids = enumerate(self._listing.cluster_ids)
        self.shards = self.shards or [Shard(cluster_id, self._build_router(index)) for index, cluster_id in cluster_ids]

    def _build_router(self, shard_index: int) -> Router:
        listing, names = self._listing, self._replica_names
        given = []
        for address in self._seed_router.addresses:
            if replica := listing.find_replica(address, names.get(address)):
                given.append(replica)
                self._address_regions[address] = replica.region
        regions = filter(None, self._address_regions.values())
        addresses = listing.select_addresses(shard_index, regions, given, self._order_seed, self._failure_counts)
        return Router(addresses, self._options, self.transport, listing.cluster_ids[shard_index])

    async def _refresh_addresses(self) -> None:
        if any(shard.router.has_failed_endpoint() for shard in self.shards):
            working_routers = [shard.router for shard in self.shards if not shard.router.has_failed_endpoint()]
            router = random.choice(working_routers or [self._seed_router, *(shard.router for shard in self.shards)])
            result = await run_admin_request(router, _LIST_SHARDS_REQUEST)
            if not isinstance(result, CommandError):
                self._listing = replace(self._listing, replicas=parse_listing(result).replicas)
        addresses, names = self._seed_router.addresses, self._replica_names
        unknown = [address for address in addresses if not self._listing.find_replica(address, names.get(address))]
        await gather_results(self.transport, map(self._identify_address, unknown))
        for shard_index, shard in enumerate(self.shards):
            # While one address works, new ones would only delay requests, because they are not demoted.
            if shard.router.have_all_endpoints_failed():
                self._failure_counts.update(shard.router.addresses)
            if (router := self._build_router(shard_index)).addresses != shard.router.addresses:
                router.adopt_endpoints(shard.router)
                shard.router = router

    async def _identify_address(self, address: str) -> None:
        """Learns the region of an address that is not in the listing, such as that of a load balancer."""
        identity = await connect_replica(Router([address], replace(self._options, max_retry_count=0), self.transport))
        if not isinstance(identity, CommandError):
            self._replica_names[address] = identity.name
