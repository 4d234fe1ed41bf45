// "a host that cannot load it moves the match after five attempts, or leaves it resumable".
// One executor runs under a limit on address space (ulimit -v), as docs/guides/programs.md allows, and its
// compiler cannot allocate memory. The other executor compiles the same module. The match must move.
// With --control the executor has no limit.
import { ADDRESS_SPACE_KIBIBYTES } from "../support/address-space.mjs";
import { TIMEOUT, isControl, runCase, waitUntil, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLatestDelegation } from "../support/delegations.mjs";
import { assembleModule, createLargeBody } from "../support/modules.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const [limited, unlimited] = cluster.executors;
  await cluster.stopNode(limited, "SIGTERM");
  cluster.startNode(
    limited,
    isControl ? [] : ["sh", "-c", `ulimit -v ${ADDRESS_SPACE_KIBIBYTES} && exec "$@"`, "sh"],
  );
  await waitUntil("the new lease", 30_000, async () =>
    (await client.listLeases()).some(
      (lease) => lease.executor === limited.name && !lease.isDraining,
    ),
  );
  const small = await client.deployProgram(assembleModule([[0, 0x0b]]));
  const large = await client.deployProgram(assembleModule([[0, 0x0b], createLargeBody(8000)]));
  const startMatch = (name, program, node) =>
    client.delegate(name, {
      keys: [name],
      program,
      executor: node.name,
      reassign: true,
      autoResume: true,
    });
  for (const [name, program, node] of [
    ["small", small, limited],
    ["large", large, unlimited],
  ]) {
    const game = await startMatch(name, program, node);
    if (
      (await withTimeout(game.call("move"), 60_000)) === TIMEOUT ||
      (await client.getDelegation(game.number)).executor !== node.name
    )
      throw new Error(`${node.name} did not run the ${name} program`);
    console.log(`${node.name} runs the ${name} program`);
  }

  const game = await startMatch("match", large, limited);
  const result = await withTimeout(game.call("move"), 90_000).catch((error) => error);
  const info = await getLatestDelegation(client, game.number);
  const hasRun = result !== TIMEOUT && !(result instanceof Error);
  const expected = isControl ? limited : unlimited;
  if (hasRun && info.executor !== expected.name)
    throw new Error(`the match ran on ${info.executor} instead of ${expected.name}`);
  return {
    hasPassed: hasRun,
    message: hasRun
      ? `the match runs on ${info.executor}`
      : `the match ended on ${info.executor} as ${info.end?.reason} and was not moved: ${info.programError}`,
  };
});
