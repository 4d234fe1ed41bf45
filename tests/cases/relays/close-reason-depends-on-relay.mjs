// Bug 347. A write abandons a revoked match. As on an executor, a spectator that had opened it must close with
// `resume_conflict`, also on a relay that did not follow the match, and a later join must fail with `stale_delegation`.
// With --control the spectators use no relay.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { joinSpectator, listEvents, startRelayCluster } from "../support/relays.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const { cluster, client } = await startRelayCluster();
  const game = await client.delegate("match", { keys: ["gold", "score"] });
  const token = game.issueObserverToken();
  const joinRelay = (relay) =>
    joinSpectator(cluster, token, { relays: isControl ? [] : [relay.address] });
  const [staying, returning] = await Promise.all(cluster.relays.map(joinRelay));
  const waitForReason = async (spectator) =>
    (await waitUntil("the close", 30_000, () => listEvents(spectator, "closed")[0])).reason;
  await game.revoke();
  await cluster.stopNode(cluster.relays[1]);
  await client.write(new Transaction().put("gold", "spent"));
  const reasons = { staying: await waitForReason(staying) };
  reasons.late = (await settle(joinRelay(cluster.relays[0]), 30_000)).error;
  await cluster.startNodes([cluster.relays[1]]);
  reasons.returning = await waitForReason(returning);
  const expected = {
    staying: "resume_conflict",
    late: "stale_delegation",
    returning: "resume_conflict",
  };
  const violations = Object.entries(expected)
    .filter(([name, code]) => reasons[name]?.code !== code)
    .map(([name, code]) => `the ${name} spectator got ${reasons[name]?.code}, not ${code}`);
  if (violations.length === 0 && reasons.returning.records.getText("gold") !== "spent")
    violations.push("the conflict lacks the changed record");
  return createVerdict(violations, "each spectator got the reason of a direct subscriber");
});
