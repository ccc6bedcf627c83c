"""A backup that was taken without a destroyed region is restored as the documentation says.

Steps: decide a round and a race in eu, and destroy eu. Close an ordinary round in us. Run `backup` and `restore`, both with
`--spanning-keyspaces`. CONTROL=1 omits that option from `restore`.
Promise: D6, O15, O16.
Expected: the round and the race are unchanged, and the ordinary round is pending.

Tags: promise
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
from region_outages import destroy_regions, start_spanning_cluster


def check_restore(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"), ("TALLY", "wins:ada", "match-1"))
    events = read_events(cluster, "us-1", "race", "payer", wait_ms=4000)
    require_equal([event[0] for event in events], ["wins:ada"], "the winners")
    destroy_regions(cluster, "eu")
    cluster.write_updates("us-1", ("FILL", "local_rounds:1", 0, "bob"))
    cluster.run_latchdb("backup", "outage.backup", "--spanning-keyspaces", at="us-1")

    names = list(cluster.replicas)
    cluster.kill_replicas(*names)
    topology = cluster.write_restored_topology(*names)
    topology.write_text(topology.read_text().replace('-spanning"\nregion', '-spanning"\nspanning = true\nregion'))
    options = ["--topology", topology, "--output-directory", "restored", "--insecure"]
    if not IS_CONTROL:
        if "--spanning-keyspaces" not in cluster.run_latchdb("restore", "--help"):
            return Verdict(False, "`restore` has no option --spanning-keyspaces")
        options.append("--spanning-keyspaces")
    cluster.run_latchdb("restore", "outage.backup", *options)
    cluster.start_replicas(*names)
    cluster.run_latchdb("bootstrap", "--cluster-directory", "restored")
    cluster.require_readiness(*names)
    answers = [cluster.execute_command("eu-1", "FINAL", key, "WAIT", 1000) for key in ("rounds:1", "local_rounds:1")]
    answers.append(read_events(cluster, "eu-1", "race", "payer"))
    return Verdict(answers == [["ada"], None, events], f"the restored cluster answers {answers}")


run_checks(check_restore)
