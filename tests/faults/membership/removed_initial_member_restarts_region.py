"""Empty data directories do not start a region again, even if a founding replica has been replaced.

Steps: of three replicas, replace eu-3 by eu-4. Seal rounds:1 as "ada". Kill all three, and start them without `data/`,
as after a boot with unmounted volumes, or from spare directories. Run no `bootstrap`. Send FILL rounds:1 0 bob. Then
put the original `data/` back, and restart. CONTROL=1 omits the replacement.
Promises: O1, G1, G5, G17.
Expected: the empty replicas refuse the update, as they do without the replacement, and FINAL never replies "bob".

Tags: loss
"""

from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas, get_cluster_directory


def replace_initial_member(cluster: Cluster) -> tuple[str, ...]:
    """Returns the names of the members."""
    cluster.run_action("stop", "eu-3")
    add_replicas(cluster, "eu-1", "eu", {"eu-4": "eu-c"})
    cluster.start_replicas("eu-4")
    cluster.require_readiness("eu-4")
    cluster.run_latchdb("replica", "remove", "eu-3", "--cluster-directory", get_cluster_directory(cluster), at="eu-1")
    return ("eu-1", "eu-2", "eu-4")


def check_empty_start(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    names = EU_NAMES if IS_CONTROL else replace_initial_member(cluster)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.require_replies(names, ("FINAL", "rounds:1"), ["ada"])

    cluster.kill_replicas(*names)
    for directory in map(cluster.get_directory, names):
        (directory / "data").rename(directory / "original-data")
    cluster.start_replicas(*names)
    wait_until(lambda: cluster.are_ready(*names), 20)
    fill_reply = cluster.execute_command("eu-1", "FILL", "rounds:1", 0, "bob")
    second_value = cluster.execute_command("eu-1", "FINAL", "rounds:1", "WAIT", 3000)
    alarms = cluster.get_status("eu-1").get("alarms", [])

    cluster.kill_replicas(*names)
    cluster.delete_data(*names)
    for directory in map(cluster.get_directory, names):
        (directory / "original-data").rename(directory / "data")
    cluster.start_replicas(*names)
    cluster.require_replies(names, ("FINAL", "rounds:1"), ["ada"])
    return Verdict(
        fill_reply != "OK" and second_value != ["bob"],
        f"expected empty replicas to refuse FILL of the round that is final as ['ada']; FILL replied {fill_reply!r} and "
        f"FINAL {second_value!r}, with {len(alarms)} alarms",
    )


run_checks(check_empty_start)
