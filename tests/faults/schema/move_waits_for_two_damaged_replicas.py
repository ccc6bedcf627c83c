"""`schema move` finishes while one replica of the region has every key.

Steps: close rounds, which move to cold files. Partition the replicas, flip a bit of a block at eu-1 and at eu-2, and heal
once both have raised `cold_file_damaged`. Move the keyspace. With CONTROL=1, no bit is flipped.
Cause: only the first member copies the keys, and it repairs itself only while no other replica is damaged.
Promises: O12, R4. Expected: the move succeeds within 15 s.

Tags: hang
"""

from cold_corruption import flip_bit_and_parity, list_cold_files
from fault_steps import IS_CONTROL, list_alarms
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

KEY_COUNT = 100
SCHEMA = 'keyspaces.{name}.type = "slots(1)"'


def check_move(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--set", "settings.eviction_threshold_bytes=0", schema=SCHEMA.format(name="rounds"))
    cluster.write_updates("eu-1", *[("FILL", f"rounds:{index}", 0, "ada") for index in range(KEY_COUNT)])
    is_cold = wait_until(lambda: all(cluster.get_status(name)["cold_key_count"] == KEY_COUNT for name in EU_NAMES), 60)
    require_equal(is_cold, True, "eviction")
    cluster.run_action("partition", *EU_NAMES)
    require_equal(wait_until(lambda: not any(map(cluster.are_ready, EU_NAMES)), 30), True, "the end of readiness")
    for name in () if IS_CONTROL else EU_NAMES[:2]:
        for path in list_cold_files(cluster, name):
            flip_bit_and_parity(path, 0)
        is_detected = wait_until(lambda name=name: "is damaged" in str(list_alarms(cluster, [name])), 60)
        require_equal(is_detected, True, f"cold_file_damaged at {name}")
    cluster.run_action("heal")
    path = cluster.write_file("move.toml", SCHEMA.format(name="moved"))
    arguments = ("schema", "move", "rounds", "moved", "--schema", path, "--yes", "--timeout-seconds", 15)
    has_moved, output = cluster.try_latchdb(*arguments, at="eu-3")
    return Verdict(has_moved, f"the move succeeds: {has_moved}, expected True; it prints {output[-200:]!r}")


run_checks(check_move)
