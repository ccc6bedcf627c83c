"""A group without backfill gets no old event after two disks are lost.

Steps: of three replicas, fire 20 keys at one, and add the group "late" with `--no-backfill`. Kill all three, delete the
data of the other two, and start them. Accept the loss, and fire one new key. Each of eu-2 and eu-3 is the survivor once.
Control: only the data of eu-1 is deleted.
Promises: F9, G17.
Expected: the old keys survive, and group "late" has only the event of the new key.

Tags: double
"""

from functools import partial

from fault_steps import IS_CONTROL, list_alarms, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

NAMES = ("eu-1", "eu-2", "eu-3")
SCHEMA = '[keyspaces.best]\ntype = "max"\ntriggers.scored = {{ at_least = 1, groups = [{groups}] }}\n'
OLD_KEYS = [f"best:old-{index}" for index in range(20)]


def check_old_events(survivor: str, cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA.format(groups='"early"'))
    cluster.write_updates(survivor, *[("MAX", key, 1) for key in OLD_KEYS])
    schema_file = cluster.write_file("late.toml", SCHEMA.format(groups='"early", "late"'))
    cluster.run_latchdb("schema", "apply", schema_file, "--no-backfill", at=survivor)
    cluster.kill_replicas(*NAMES)
    cluster.delete_data(*(NAMES[:1] if IS_CONTROL else [name for name in NAMES if name != survivor]))
    cluster.start_replicas(*NAMES)
    cluster.require_readiness(*NAMES)
    if not IS_CONTROL:
        has_alarm = wait_until(lambda: any("accept-loss" in alarm for alarm in list_alarms(cluster, [survivor])), 20)
        require_equal(has_alarm, True, "the loss alarm")
        cluster.accept_loss(survivor)
    retry_update(cluster, survivor, "MAX", "best:new", 1)
    require_equal(len(read_events(cluster, survivor, "scored", "early")), len(OLD_KEYS) + 1, "events of group early")
    is_active = wait_until(lambda: isinstance(read_events(cluster, survivor, "scored", "late"), list), 20)
    require_equal(is_active, True, "the activation of group late")
    keys = [event[0] for event in read_events(cluster, survivor, "scored", "late")]
    return Verdict(keys == ["best:new"], f"with survivor {survivor}, group late has {keys}, expected only best:new")


run_checks(partial(check_old_events, "eu-2"), partial(check_old_events, "eu-3"))
