// Bug 344. A relay is cut from the voters. Its spectators of one public match must learn of that match's end, and
// those of another must lose it with their token, within a lease TTL. With --control the relay is not cut.
import { createVerdict, isControl, pollUntil, runCase } from "../support/case.mjs";
import {
  cutRelay,
  fillRelay,
  listEvents,
  startRelayCluster,
  startTicks,
} from "../support/relays.mjs";

const [VALIDITY_MS, END_TIMEOUT_MS, EXPIRY_TIMEOUT_MS] = [8000, 4000, 14_000];

await runCase({ ignoresRejections: true }, async () => {
  const { cluster, client, relay } = await startRelayCluster();
  const [ending, lasting] = await Promise.all(
    ["ending", "lasting"].map((name) => client.delegate(name, { keys: [name] })),
  );
  startTicks(lasting, "lasting");
  const audience = await fillRelay(cluster, relay, ending.issueObserverToken());
  // The relay subscribes with the token that lasts longest.
  await fillRelay(cluster, relay, lasting.issueObserverToken(), 4);
  const holders = await fillRelay(cluster, relay, lasting.issueObserverToken(VALIDITY_MS), 6);
  if (!isControl) cutRelay(relay, cluster.voters);
  await ending.finish();
  const hasClosed = (spectators, code) => () =>
    spectators.every((spectator) => listEvents(spectator, "closed")[0]?.reason.code === code);
  const [hasEnded, hasExpired] = await Promise.all([
    pollUntil(END_TIMEOUT_MS, hasClosed(audience, "stale_delegation")),
    pollUntil(EXPIRY_TIMEOUT_MS, hasClosed(holders, "unauthorized")),
  ]);
  const violations = [
    !hasEnded && `a spectator was not told of the end within ${END_TIMEOUT_MS} ms`,
    !hasExpired && `a token of ${VALIDITY_MS} ms is served after ${EXPIRY_TIMEOUT_MS} ms`,
  ];
  return createVerdict(violations.filter(Boolean), "all spectators closed with the right reason");
});
