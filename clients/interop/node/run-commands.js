// Usage: run-commands.js ioredis|ioredis-cluster|node-redis PORT
// Sends each line of standard input, a JSON array, through that library with default settings, and prints the reply as
// JSON. With ioredis, an array of arrays is sent as a transaction.

import { createInterface } from "node:readline";

async function connectIoredis(port) {
  const client = new (await import("ioredis")).default(port, "127.0.0.1");
  const sendCommand = (command) =>
    Array.isArray(command[0])
      ? client.multi(command.map((words) => ["call", ...words])).exec()
      : client.call(...command);
  return { sendCommand, closeClient: () => client.quit() };
}

async function connectIoredisCluster(port) {
  const client = new (await import("ioredis")).Cluster([{ host: "127.0.0.1", port }]);
  return { sendCommand: (command) => client.call(...command), closeClient: () => client.disconnect() };
}

async function connectNodeRedis(port) {
  const client = await (await import("redis")).createClient({ url: `redis://127.0.0.1:${port}` }).connect();
  return { sendCommand: (command) => client.sendCommand(command.map(String)), closeClient: () => client.close() };
}

const connectClient = {
  ioredis: connectIoredis,
  "ioredis-cluster": connectIoredisCluster,
  "node-redis": connectNodeRedis,
}[process.argv[2]];
const { sendCommand, closeClient } = await connectClient(Number(process.argv[3]));
for await (const line of createInterface({ input: process.stdin })) {
  const reply = await sendCommand(JSON.parse(line)).then(
    (result) => ({ result }),
    (error) => ({ error: error.message }),
  );
  console.log(JSON.stringify(reply));
}
await closeClient();
