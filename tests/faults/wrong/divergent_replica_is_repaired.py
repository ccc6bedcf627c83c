"""Two replicas with different digests answer nothing until a third decides, and the wrong one then repairs itself.

Steps: seal a round, and kill eu-1 and eu-3. Change the slot's value in the log of eu-1, with a matching checksum, and
start it. Once eu-1 and eu-2 have compared their digests, start eu-3. Restart eu-1 when it exits, as a supervisor does.
Promises: G5, B11, G9.
Expected: no replica answers during the tie. Afterwards all have the right value, and no file stays in quarantine.
"""

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from known_support import get_data_directory, query_replicas
from log_corruption import RIGHT_VALUE, replace_logged_value
from resp import Error

QUERY = ("FINAL", "rounds:1")


def check_repair(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    have_checkpoints = wait_until(lambda: all(cluster.get_counter(name, "checkpoints") for name in EU_NAMES), 60)
    require_equal(have_checkpoints, True, "the checkpoints that follow the first start")
    cluster.kill_replicas("eu-3")
    cluster.require_replies(["eu-1"], ("FILL", "rounds:1", 0, RIGHT_VALUE), "OK")
    cluster.require_replies(EU_NAMES[:2], QUERY, [RIGHT_VALUE])
    cluster.kill_replicas("eu-1")
    directory = get_data_directory(cluster, "eu-1")
    require_equal(sum(map(replace_logged_value, directory.glob("log-*"))) > 0, True, "a changed record")
    cluster.start_replicas("eu-1")

    def is_tie_refused() -> bool:
        has_alarms = all("answers nothing" in str(cluster.get_status(name).get("alarms")) for name in EU_NAMES[:2])
        replies = query_replicas(cluster, EU_NAMES[:2], *QUERY).values()
        return has_alarms and all(reply == Error("LAGGING") for reply in replies)

    if not wait_until(is_tie_refused, 60):
        return Verdict(
            False, f"during the tie, FINAL is {query_replicas(cluster, EU_NAMES[:2], *QUERY)}, expected LAGGING"
        )
    cluster.start_replicas("eu-3")
    if not wait_until(lambda: cluster.has_exited("eu-1"), 60):
        return Verdict(False, f"eu-1 did not exit, and has the alarms {cluster.get_status('eu-1').get('alarms')}")
    cluster.start_replicas("eu-1")
    is_repaired, summary = cluster.check_replies(EU_NAMES, QUERY, [RIGHT_VALUE])
    is_cleaned = wait_until(lambda: not list(directory.glob("quarantine.*")), 60)
    return Verdict(is_repaired and is_cleaned, f"{summary}; the quarantine is empty: {is_cleaned}, expected True")


run_checks(check_repair)
