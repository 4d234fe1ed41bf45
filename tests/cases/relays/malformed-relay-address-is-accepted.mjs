// Bug 348. The TypeScript SDK must refuse a profile whose `relays` has an entry that is not HOST:PORT.
// With --control the entries are valid, and must be accepted.
import { connect, createVerdict, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

const ADDRESSES = isControl
  ? ["relay.example:7400", "127.0.0.1:7400", "[::1]:7400"]
  : ["relay.example", "relay.example:", ":7400", "relay.example:70000", "a b:7400", "a@b:7400"];

await runCase(async () => {
  const cluster = await Cluster.start();
  const violations = [];
  for (const address of ADDRESSES) {
    editToml(cluster.profilePath, (profile) => (profile.relays = [address]));
    const { error } = await settle(connect(cluster.profilePath), 10_000);
    const isRefused = error?.code === "invalid" && error.message.includes(address);
    if (isControl ? error : !isRefused) violations.push(`"${address}": ${error ?? "accepted"}`);
  }
  return createVerdict(violations, "the SDK accepts exactly the valid addresses");
});
