// `leasehold extend` follows a move, and prints the delegation that it changed. The match has moved in a
// drain, and the command names its first number. With --control the match has not moved.
import { isControl, runCase, runCommand, waitUntil } from "../support/dev-cluster.mjs";

await runCase("`extend` prints the new end", ["--executors", "2"], async ({ cluster, client }) => {
  const { number, executor } = await runCommand(cluster, ["delegate", "board", "--name", "m"]);
  if (!isControl) {
    cluster.signalNode(executor, "SIGTERM");
    const hasMoved = async () => (await client.getDelegation("m")).assignment.number !== number;
    await waitUntil("the match has moved", hasMoved);
  }
  const output = await runCommand(cluster, ["extend", number, "--duration", "2h"]);
  if (output.error) throw new Error(output.error.message);
  const { endHeight } = (await client.getDelegation("m")).terms;
  return output.end_height === endHeight
    ? []
    : [
        `the match now ends at height ${endHeight}, but the command printed the state "${output.state}" and end_height ${output.end_height}`,
      ];
});
