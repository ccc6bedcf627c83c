"""Hash slots, and the replicas of each shard."""

from __future__ import annotations

import binascii
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

from ..errors import CommandError, ProtocolError

_SLOT_COUNT = 16384
# For each shard and region.
_MAX_ADDRESS_COUNT = 6


def compute_slot(key: bytes) -> int:
    """Returns the hash slot of Redis Cluster: that of the key's first `{tag}`, unless it has none or an empty one."""
    tag, closing_brace, _ = key.partition(b"{")[2].partition(b"}")
    return binascii.crc_hqx(tag if tag and closing_brace else key, 0) % _SLOT_COUNT


@dataclass(frozen=True)
class ShardReplica:
    name: str
    shard_index: int
    region: str
    address: str
    is_spanning: bool
    is_ready: bool | None
    """`None` if the answering replica does not monitor it."""


@dataclass(frozen=True)
class ShardListing:
    cluster_ids: list[int]
    last_slots: list[int]
    region: str
    """Where the answering replica stands."""
    replicas: list[ShardReplica]

    def find_replica(self, address: str, name: str | None) -> ShardReplica | None:
        return next((replica for replica in self.replicas if replica.address == address or replica.name == name), None)

    def select_addresses(
        self,
        shard_index: int,
        regions: Iterable[str],
        given: Sequence[ShardReplica],
        seed: float,
        failure_counts: Counter[str],
    ) -> list[str]:
        """Returns addresses in order of preference: by `regions`, in each the `given` first, and the rest as `seed` orders.

        In a large region, it selects the addresses with the lowest `failure_counts`.
        """

        def rank_replica(replica: ShardReplica) -> tuple[int, bool, int]:
            given_index = given.index(replica) if replica in given else len(given)
            return given_index, replica.is_spanning, hash((seed, replica.name))

        replicas = [replica for replica in self.replicas if replica.shard_index == shard_index]
        replicas.sort(
            key=lambda replica: (replica.is_ready is False, failure_counts[replica.address], rank_replica(replica))
        )
        addresses = []
        for region in dict.fromkeys([*regions, self.region]):
            candidates = [replica for replica in replicas if replica.region == region]
            selected = candidates[:_MAX_ADDRESS_COUNT]
            # The selected replicas may all be in one failure group that is down.
            if not any(replica.is_ready for replica in selected):
                selected[-1:] = [replica for replica in candidates if replica.is_ready][:1] or selected[-1:]
            # Readiness does not affect the order, so that a failure in a small region changes no list.
            addresses += [replica.address for replica in sorted(selected, key=rank_replica)]
        return addresses


def _parse_replica(entry: dict[str, Any]) -> ShardReplica:
    return ShardReplica(
        entry["name"], entry["shard"], entry["region"], entry["resp_address"], entry["spanning"], entry["is_ready"]
    )


def parse_listing(result: object) -> ShardListing:
    """Converts the result of the request `list_shards`, or raises its error."""
    match result:
        case CommandError():
            raise result
        case {"shards": {"map": list(shards), "region": str(region), "replicas": list(replicas)}}:
            try:
                cluster_ids = [int(shard["cluster_id"], 16) for shard in shards]
                last_slots = [shard["last_slot"] for shard in shards]
                return ShardListing(cluster_ids, last_slots, region, list(map(_parse_replica, replicas)))
            except (KeyError, TypeError, ValueError) as error:
                raise ProtocolError(f"the reply to list_shards has an invalid field: {error!r}") from None
    raise ProtocolError(f"unexpected reply {result!r:.64} to list_shards")
