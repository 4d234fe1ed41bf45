// API-8, PRG-13: a match was revoked and resumed, and its successor is running. `leasehold resume` of
// the first number names a program that is not deployed. The command fails with an error other than
// `outcome_unknown`, so the successor must keep running. --control names the successor's number.
import { readFileSync } from "node:fs";
import { createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const program = await client.deployProgram(readFileSync("crates/program/examples/race.wasm"));
  const handle = await client.delegate("race", { keys: ["ann"], program });
  const firstNumber = handle.number;
  await handle.revoke();
  await handle.resume();
  const successor = (await client.getDelegation("race")).assignment.number;
  const number = isControl ? successor : firstNumber;
  const { error } = await cluster.runJsonCommand(
    "client",
    "resume",
    number,
    "--program",
    "ab".repeat(32),
  );
  if (!error || error.code === "outcome_unknown") throw new Error(`unexpected result ${error}`);
  await sleep(3000);
  const { end } = await client.getDelegation(successor);
  return createVerdict(
    end
      ? [
          `\`resume ${number}\` failed with ${error.code} (${error.message}), and the running delegation ` +
            `${successor} is now ${end.reason} and ${end.continuation.type}`,
        ]
      : [],
    "the refused command had no effect",
  );
});
