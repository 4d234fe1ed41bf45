// `leasehold extend` follows a move, and prints the delegation that it changed. The match has moved in a
// drain, and the command names its first number. With --control the match has not moved.
import { createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const { number, executor } = await cluster.runJsonCommand(
    "client",
    "delegate",
    "board",
    "--name",
    "m",
  );
  if (!isControl) {
    cluster.signalNode(executor, "SIGTERM");
    const hasMoved = async () => (await client.getDelegation("m")).assignment.number !== number;
    await waitUntil("the match has moved", 30_000, hasMoved);
  }
  const output = await cluster.runJsonCommand("client", "extend", number, "--duration", "2h");
  if (output.error) throw new Error(output.error.message);
  const { endHeight } = (await client.getDelegation("m")).terms;
  return createVerdict(
    output.end_height === endHeight
      ? []
      : [
          `the match now ends at height ${endHeight}, but the command printed the state "${output.state}" and end_height ${output.end_height}`,
        ],
    "`extend` prints the new end",
  );
});
