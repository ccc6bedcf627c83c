"""Pipelines updates and a `SEAL` for each of several keys through ioredis `Cluster`."""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict
from reports_support import run_ioredis_program
from sharded_cluster import start_shards

KEY_COUNT, EVENT_COUNT = 100, 3
SCHEMA = '[keyspaces.wins]\ntype = "tally"\nsealable = true\n'
PROGRAM = """
async function sealKeys() {
  const results = [];
  await client.ping();
  for (let index = 0; index < parameters.key_count; index++) {
    const key = `wins:player-${index}`;
    const commands = Array.from({ length: parameters.event_count }, (_, event) => ["TALLY", key, `match-${event}`]);
    const promises = [];
    for (const command of [...commands, ["SEAL", key]]) {
      promises.push(getReply(sendKeyedCommand(client, ...command)));
      if (parameters.is_sequential) await promises.at(-1);
    }
    const replies = await Promise.all(promises);
    const [value] = await client.call("FINAL", key, "WAIT", 10000, "AFTER", "new");
    results.push({ key, replies, value });
  }
  return results;
}
sealKeys().then(printResult);
"""


def check_final_values(send_function: str, cluster: Cluster) -> Verdict:
    """`send_function` is the JavaScript definition of `sendKeyedCommand`."""
    shards = start_shards(cluster, 2, schema=SCHEMA)
    address = cluster.get_address(shards.first_names[0])
    parameters = {"key_count": KEY_COUNT, "event_count": EVENT_COUNT, "is_sequential": IS_CONTROL}
    results = run_ioredis_program(cluster, send_function + PROGRAM, address=address, **parameters)
    faults = [result for result in results if result["value"] != EVENT_COUNT or set(result["replies"]) != {"OK"}]
    return Verdict(not faults, f"{len(faults)} of {KEY_COUNT} keys are final without an earlier update: {faults[:2]}")
