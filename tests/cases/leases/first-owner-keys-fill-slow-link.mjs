// P5 and LIM-7: a slow link between an executor and the ledger costs only time, down to about 64 kbit/s.
// While the executor's link from the ledger has 64 kbit/s, an application gets 2,000 keys, which the feed sends as one
// event of 64 kB. Another application's match must not revert. With --control, the application gets one key.
import { randomBytes } from "node:crypto";
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";
import { Signer } from "../support/signing.mjs";

await runCase({ timeoutMs: 120_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const link = await addLedgerProxies(cluster.executors[0]);
  await cluster.startNodes();
  await cluster.createPrincipal("arena", "write:arena/");
  const shop = await cluster.createPrincipal("shop", "write:shop/");
  const auction = await shop.delegate("auction", { keys: ["shop/auction"] });
  setInterval(() => auction.apply(new Transaction().add("shop/auction", 1)), 100);
  const createKey = () => Buffer.from(new Signer(randomBytes(32).toString("hex")).publicKey);
  const keys = Array.from({ length: isControl ? 1 : 2000 }, () => createKey().toString("hex"));
  link.downBytesPerS = 8000;
  const options = keys.flatMap((key) => ["--key", key]);
  await cluster.runCommand("admin", "principal", "grant", "arena", ...options);
  await sleep(20_000);
  const { end } = await shop.getDelegation(1);
  return createVerdict(end ? [`the auction ended with ${end.reason}`] : [], "it is active");
});
