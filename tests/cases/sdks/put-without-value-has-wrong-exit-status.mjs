// docs/reference/command-line.md: an error in the options exits with status 2.
// Trigger: `put KEY` without a value. --control passes an unknown option instead.
import { createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const command = isControl ? ["put", "key", "value", "--unknown"] : ["put", "key"];
  const { code = 0, stderr } = await cluster
    .runCommand("client", ...command)
    .catch((error) => error);
  return createVerdict(
    code === 2 ? [] : [`\`${command.join(" ")}\` exited with ${code}: ${stderr?.trim()}`],
    "a usage error exits with 2",
  );
});
