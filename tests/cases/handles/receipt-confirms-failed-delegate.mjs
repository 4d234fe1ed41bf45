// A burst of `delegate` calls times out with `OutcomeUnknownError`. Every second one cannot pay its
// fee, and has no effect. `resolveTransaction` must tell the two kinds apart.
// With --control the burst is below 64 calls, so the SDK sends no batch.
import { Transaction, isControl, runCase, settle, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

const CALL_COUNT = isControl ? 20 : 80;

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const funding = new Transaction();
  for (let index = 0; index < CALL_COUNT; index += 2) funding.add(`wallet/${index}`, 1);
  await client.write(funding);
  const { ledger, createSocket } = await createNetwork(cluster.profilePath);
  const server = await cluster.connect({ createSocket, timeoutMs: 4000 });
  await server.write(new Transaction().put("warm-up", "1"));
  ledger.dropsResponses = true;
  const results = await Promise.all(
    Array.from({ length: CALL_COUNT }, (_, index) => {
      const pool = `pool/${index}`;
      const options = {
        keys: [pool],
        fees: [{ source: `wallet/${index}`, target: pool, amount: 1 }],
      };
      return settle(server.delegate(`match/${index}`, options), 30_000);
    }),
  );
  server.close();
  await sleep(1000);
  let wrongCount = 0;
  await Promise.all(
    results.map(async ({ error }, index) => {
      if (error?.code !== "outcome_unknown") throw new Error(`call ${index} did not time out`);
      // An error without a transaction ID makes no claim: the caller has to repeat the call.
      if (!error.transactionId) return;
      const receipt = await client.resolveTransaction(error);
      const hasPaid = (await client.read([`pool/${index}`])).getInteger(`pool/${index}`) === 1n;
      if ((receipt?.result.type === "ok") === hasPaid) return;
      if (wrongCount++ < 3)
        console.log(`match/${index}: fee paid ${hasPaid}, receipt ${JSON.stringify(receipt)}`);
    }),
  );
  return {
    hasPassed: wrongCount === 0,
    message: `${wrongCount} of ${CALL_COUNT} results of resolveTransaction disagree with the ledger`,
  };
});
