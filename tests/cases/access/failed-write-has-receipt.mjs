// "A receipt exists: the transaction took effect" (docs/reference/http-api.md, Writes).
// Trigger: the write fails only because of the refund of the delegation that it abandons. With --control,
// it fails for a balance that was too small from the start.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { Signer, computeDigest } from "../support/signing.mjs";
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { encode, encodeBytes, encodeList } from "../support/wire.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  await owner.write(new Transaction().add("wallet/ann", 100));
  const match = await owner.delegate("match", {
    keys: ["pool"],
    fees: [{ source: "wallet/ann", target: "pool", amount: 10 }],
  });
  await match.revoke();

  const signer = new Signer(readFileSync(join(cluster.directory, "keys/client.key"), "utf8"));
  const transfer = encode(4, [0, 0], [1, 0], isControl ? 11 : 10);
  const body = [0, encodeList(["pool", "wallet/bob"]), encodeBytes(transfer)];
  const message = encode(
    3,
    Buffer.from(cluster.profile.chainId, "hex"),
    signer.publicKey,
    (await owner.getHeight()) + 50,
    1,
    body,
  );
  const response = await fetch(`${cluster.profile.ledgerUrls[0]}/v1/transactions`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ raw: signer.signMessage("transaction", message).toString("base64") }),
  });
  console.log(`POST /v1/transactions: ${response.status} ${await response.text()}`);
  if (![200, 409].includes(response.status)) throw new Error("the transaction was not executed");

  const { receipt } = await cluster.getJson(
    `/v1/transactions/${computeDigest("transaction", message).toString("hex")}`,
  );
  const balance = (await owner.read(["wallet/bob"])).getInteger("wallet/bob");
  console.log(`receipt: ${JSON.stringify(receipt)}`);
  return createVerdict(
    (receipt !== null) === balance > 0n
      ? []
      : [`the transfer to wallet/bob has a receipt, and wallet/bob has ${balance}`],
    "the transaction has a receipt exactly if it took effect",
  );
});
