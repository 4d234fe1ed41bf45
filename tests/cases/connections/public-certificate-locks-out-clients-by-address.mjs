// The hosts are IP addresses, and the ledger nodes get a
// public certificate for a DNS name. docs/reference/security.md: a client gets it "if the node has one for the requested name, and
// otherwise that of its host". In the control the public certificate names the address too.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { createTlsCluster, enablePublicCertificates, publishCertificate } from "../support/tls.mjs";

await runCase(async () => {
  const cluster = await createTlsCluster();
  enablePublicCertificates(cluster);
  await cluster.startNodes();
  const before = await cluster.tryCommand("client", "put", "key", "1");
  if (before.exitCode !== 0) throw new Error(before.output);
  publishCertificate(
    cluster,
    isControl ? "DNS:ledger.example.net,IP:127.0.0.1" : "DNS:ledger.example.net",
  );
  await sleep(2500);
  const command = await cluster.tryCommand("client", "get", "key", "--timeout", "5s");
  const client = await cluster.connect({ timeoutMs: 5000 });
  const sdkResult = await client.read(["key"]).then(() => "read", String);
  return {
    hasPassed: command.exitCode === 0 && sdkResult === "read",
    message: `command: ${command.output}; SDK: ${sdkResult}`,
  };
});
