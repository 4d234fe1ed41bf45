// REC-9, REC-10 and connections.md: a bad link costs only time, and only an executor that no writer can reach revokes.
// 1. A healthy cluster has TLS. Every packet of a client takes 470 ms in each direction, and none is lost.
// 2. The client delegates a match with default options, and applies three transactions.
// 3. They must commit, and the match must not end.
// --delay-ms sets another delay. --control uses 200 ms.
import {
  Transaction,
  describeResult,
  getOption,
  isControl,
  runCase,
  settle,
} from "../support/case.mjs";
import { createDistantLink } from "../support/distant-clients.mjs";
import { createTlsCluster } from "../support/tls.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await createTlsCluster();
  await cluster.startNodes();
  const delayMs = isControl ? 200 : getOption("delay-ms", 470);
  const client = await cluster.connect(await createDistantLink(cluster, delayMs));
  const playMatch = async () => {
    const game = await client.delegate("match", { keys: ["score"] });
    for (let count = 0; count < 3; count++) {
      const applied = await game.apply(new Transaction().add("score", 1));
      await applied.committed;
    }
  };
  const result = await settle(playMatch(), 60_000);
  const { end } = await (await cluster.connect()).getDelegation(1);
  return {
    hasPassed: "value" in result && !end,
    message: `with a delay of ${delayMs} ms each way, the play: ${describeResult(result)}; the first delegation's end: ${end?.reason ?? "none"}`,
  };
});
