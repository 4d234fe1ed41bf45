// docs/command-line.md: an error in the options exits with status 2.
// Trigger: `put KEY` without a value. --control passes an unknown option instead.
import { isControl, runCase } from "../support/principal-cluster.mjs";

await runCase("a usage error exits with 2", async (cluster) => {
  const command = isControl ? ["put", "key", "value", "--unknown"] : ["put", "key"];
  const { code = 0, stderr } = await cluster
    .runCommand("client", ...command)
    .catch((error) => error);
  return code === 2 ? [] : [`\`${command.join(" ")}\` exited with ${code}: ${stderr?.trim()}`];
});
