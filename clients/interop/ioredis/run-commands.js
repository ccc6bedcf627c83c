// Sends each line of standard input, a JSON array, through ioredis with default settings, and prints the reply as JSON.
// An array of arrays is sent as a transaction.

import { createInterface } from "node:readline";
import Redis from "ioredis";

const client = new Redis(Number(process.argv[2]), "127.0.0.1");
for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  const request = Array.isArray(command[0])
    ? client.multi(command.map((words) => ["call", ...words])).exec()
    : client.call(...command);
  const reply = await request.then(
    (result) => ({ result }),
    (error) => ({ error: error.message }),
  );
  console.log(JSON.stringify(reply));
}
await client.quit();
