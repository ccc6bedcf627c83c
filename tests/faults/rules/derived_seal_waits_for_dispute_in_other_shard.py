"""A derived keyspace seals only once every shard has ruled on its disputes, and `explain` names the one that remains.

Steps: on two shards, report a season with disputes, and rule on all but one. Seal the results. Ask a key of the other
shard for its final value, and for its explanation. Rule on the last dispute.
Promises: G3, G5, G6.
Expected: nothing is final before the last ruling. Afterwards, totals, rounds and prizes equal an independent calculation.

Tags: wrong, no_control
"""

import time

from harness import Cluster, Verdict, run_checks, wait_until
from rule_season import SEASON_SCHEMA, Season, combine_verdicts
from sharded_cluster import start_shards


def check_seal_waits(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SEASON_SCHEMA)
    season, matches = Season(shards), range(480)
    season.report_matches(matches)
    season.rule_disputes(matches[1:])
    season.seal_results()
    progress = season.check_progress(matches[1:])
    keys = [shards.build_key("wins:player#", shard) for shard in range(2)]
    is_named = wait_until(lambda: all('ruling on key "results:m0"' in season.explain_key(key) for key in keys), 10)
    time.sleep(3)
    finals = season.execute_commands([("FINAL", key) for key in keys])
    is_sealed, _ = cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 5, at=season.names[0])
    waiting = Verdict(
        is_named and finals == [None, None] and not is_sealed,
        f"with a dispute, FINAL replies {finals}, schema seal succeeds: {is_sealed}, and {season.explain_key(keys[0])}",
    )
    season.rule_disputes(matches[:1])
    return combine_verdicts(progress, waiting, season.check_final_state())


run_checks(check_seal_waits)
