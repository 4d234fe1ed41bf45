// `resume --program` takes effect on a match that its owner has revoked.
// The game server has auto_resume. With --control it has not.
import { readFileSync } from "node:fs";
import { createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const module = readFileSync("crates/program/examples/race.wasm");
  const emptyCustomSection = Buffer.from([0, 2, 1, 97]);
  const program = await client.deployProgram(module);
  const replacement = await client.deployProgram(Buffer.concat([module, emptyCustomSection]));
  const { number } = await client.delegate("race", {
    keys: ["ann"],
    program,
    autoResume: !isControl,
  });
  await cluster.runJsonCommand("client", "revoke", number);
  await sleep(1000);
  const { error } = await cluster.runJsonCommand(
    "client",
    "resume",
    number,
    "--program",
    replacement,
  );
  return createVerdict(error ? [`${error.code}: ${error.message}`] : [], "the program is replaced");
});
