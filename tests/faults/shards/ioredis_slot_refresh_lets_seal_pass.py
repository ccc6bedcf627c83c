"""With ioredis `Cluster` and commands that name their key, a `SEAL` keeps its order also while ioredis refreshes its slots.

Steps: start two shards. For each of 100 keys in turn, one ioredis client sends a threshold with `WAIT 60` and a `TALLY`, and 20 ms
later a `SEAL`, all with a `sendKeyedCommand` that holds no command back, before it awaits their replies. In those 20 ms it sends a query of an unrelated key
with `call`, whose `MOVED` makes ioredis refresh its slots. There is no fault. CONTROL=1 sends that query with `sendKeyedCommand`.
Promises: H14, Q21, and docs/shards.md#clients ("This function keeps the commands of a key on one connection").
Expected: every update is acknowledged, and each final value is 1.
It needs `node`, and `npm install` in clients/interop/node.

Tags: wrong
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from reports_support import run_ioredis_program
from sharded_cluster import start_shards

KEY_COUNT = 100
SCHEMA = '[keyspaces.wins]\ntype = "tally"\nsealable = true\n'
PROGRAM = """
const { Command } = require("ioredis");

function sendKeyedCommand(client, name, key, ...rest) {
  const command = new Command(name, [key, ...rest], { replyEncoding: "utf8" });
  command.getKeys = () => [key];
  return client.sendCommand(command);
}

async function sealKeys() {
  const results = [];
  const sendCommand = (...command) => getReply(sendKeyedCommand(client, ...command));
  await client.ping();
  for (let index = 0; index < parameters.key_count; index++) {
    const key = `wins:player-${index}`;
    const threshold = sendCommand("ATLEAST", key, 1, "WAIT", 60, "AFTER", "new");
    const tally = sendCommand("TALLY", key, "match-1");
    const query = ["ATLEAST", `wins:other-${index}`, 1, "AFTER", "new"];
    const other = parameters.is_control ? sendCommand(...query) : getReply(client.call(...query));
    await new Promise((resolve) => setTimeout(resolve, 20));
    const replies = await Promise.all([tally, sendCommand("SEAL", key)]);
    await Promise.all([threshold, other]);
    const [value] = await sendCommand("FINAL", key, "WAIT", 10000, "AFTER", "new");
    results.push({ key, replies, value });
  }
  return results;
}
sealKeys().then(printResult);
"""


def check_final_values(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    address = cluster.get_address(shards.first_names[0])
    results = run_ioredis_program(cluster, PROGRAM, address=address, key_count=KEY_COUNT, is_control=IS_CONTROL)
    faults = [result for result in results if result["value"] != 1 or set(result["replies"]) != {"OK"}]
    return Verdict(not faults, f"{len(faults)} of {KEY_COUNT} keys are final without an earlier update: {faults[:2]}")


run_checks(check_final_values)
