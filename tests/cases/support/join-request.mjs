// Submits an `AddKeys` through `POST /v1/transactions`, because a handle that has seen the end does not ask the ledger.
import { connect, loadProfile } from "./case.mjs";
import { Signer } from "./signing.mjs";
import { encode, encodeBytes, encodeList } from "./wire.mjs";

/** Returns the URL and the body of a request that adds match/seat to delegation 1, and moves 10 from wallet/ann to match/pool. */
export async function createJoinRequest(profilePath) {
  const [{ chainId, key, ledgerUrls }, client] = [
    await loadProfile(profilePath),
    await connect(profilePath),
  ];
  const signer = new Signer(key);
  const body = [
    2,
    1,
    encodeList(["match/seat"]),
    encodeList(["wallet/ann", "match/pool"]),
    encodeBytes(encode(4, [1, 0], [2, 0], 10)),
    0,
    "join-1",
  ];
  const message = encode(
    3,
    Buffer.from(chainId, "hex"),
    signer.publicKey,
    (await client.getHeight()) + 50,
    Date.now(),
    body,
  );
  client.close();
  return {
    url: `${ledgerUrls[0]}/v1/transactions`,
    body: JSON.stringify({ raw: signer.signMessage("transaction", message).toString("base64") }),
  };
}
