// `init` accepts the executor hosts `executor-a` and `executor-a-1`. The latter is also the name of the
// former's first process, so `status --wait-until-safe executor-a-1` checks the wrong host. `manage restart` then stops
// a host whose matches have no other capacity, and they end without a successor.
// --control names the second host `executor-b`.
import { isControl, runCase } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  printCommand,
  readJson,
  runCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  const suffix = isControl ? "b" : "a-1";
  try {
    await createDeployment({ executors: { a: "cores = 1\ncapacity = 1", [suffix]: "cores = 1" } });
  } catch (error) {
    if (/executor\[\d\]\.name/.test(error.message))
      return { hasPassed: true, message: "`init` refuses the ambiguous name" };
    throw error;
  }
  for (const index of [1, 2, 3, 4])
    await runCommand(`leasehold delegate match/${index} --executor executor-${suffix}-1 ${GAME}`);
  const { status } = await printCommand(`deployment/manage restart executor-${suffix}`, 20_000);
  await printCommand(`leasehold delegations ${GAME}`);
  const { records } = await readJson("leasehold get match/{1..4}");
  const activeCount = records.filter((record) => record.delegation).length;
  return {
    hasPassed: activeCount === 4,
    message: `\`manage restart\` ${status === 0 ? "proceeded" : "waited"}, and ${activeCount} of 4 matches are active`,
  };
});
