// The client has one URL, that of a load balancer in front of all voters. Each write must commit within 5 s.
// The control lists the five voters.
import { Transaction, isControl, log, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { PROXY_URL, WEBSOCKET_SETTINGS, startNginx } from "../support/nginx.mjs";

const CLIENT_COUNT = 10;

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes();
  await startNginx(cluster, `location / { proxy_pass http://voters; ${WEBSOCKET_SETTINGS} }`);
  const ledgerUrls = isControl ? cluster.voters.map((voter) => voter.http) : [PROXY_URL];
  const results = await Promise.all(
    Array.from({ length: CLIENT_COUNT }, async (_, index) => {
      const startTime = performance.now();
      const result = { hasRead: false };
      try {
        const client = await cluster.connect({ ledgerUrls });
        result.hasRead = Boolean(await client.read(["key"]));
        await client.write(new Transaction().put(`key/${index}`, "value"));
      } catch (error) {
        result.error = `${error.code}: ${error.message}`;
      }
      return { ...result, durationMs: Math.round(performance.now() - startTime) };
    }),
  );
  results.forEach((result) => log(JSON.stringify(result)));
  const failures = results.filter(({ error, durationMs }) => durationMs > 5000 || error);
  return {
    hasPassed: failures.length === 0,
    message: `${failures.length} of ${CLIENT_COUNT} clients could not write on a healthy cluster. ${failures[0]?.error ?? ""}`,
  };
});
