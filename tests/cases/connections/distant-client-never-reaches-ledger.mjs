// SDK-10 and connections.md: a bad link costs only time.
// 1. A healthy cluster has TLS. Every packet of a client takes 550 ms in each direction, and none is lost.
// 2. The client's read needs about 4.5 s, and must succeed within its timeout of 30 s.
// --delay-ms sets another delay. --control uses 400 ms.
import { describeResult, getOption, isControl, runCase, settle } from "../support/case.mjs";
import { createDistantLink } from "../support/distant-clients.mjs";
import { createTlsCluster } from "../support/tls.mjs";

await runCase(async () => {
  const cluster = await createTlsCluster();
  await cluster.startNodes();
  const delayMs = isControl ? 400 : getOption("delay-ms", 550);
  const client = await cluster.connect(await createDistantLink(cluster, delayMs));
  const result = await settle(client.read(["key"]), 40_000);
  return {
    hasPassed: "value" in result,
    message: `with a delay of ${delayMs} ms each way, the read: ${describeResult(result)}`,
  };
});
