// A token has a delay of 15 s and is valid for 20 s, so it may only ever read the first 5 s of the match. Its holder
// follows the recording. After 17 s the archive loses its links to the voters, whose chain continues.
// With --control the archive stays connected.
import {
  createVerdict,
  describeResult,
  getTime,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { setRules } from "../support/firewall.mjs";
import { listCutRules, startArchiveCluster } from "../support/recordings.mjs";
import { startTicks } from "../support/relays.mjs";

const [DELAY_MS, VALIDITY_MS, CUT_TIME_MS] = [15_000, 20_000, 17_000];
/** A relay may serve a token for one lease TTL after its last block. */
const TOLERANCE_S = 7;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const { cluster, client } = await startArchiveCluster();
  const keys = ["secret"];
  const game = await client.delegate("match", { keys, privatePrefixes: keys, record: true });
  startTicks(game, "secret");
  const token = game.issueObserverToken({ delayMs: DELAY_MS, validityMs: VALIDITY_MS });
  const expiryTime = getTime() + VALIDITY_MS / 1000;
  const reader = cluster.createClient({ key: undefined });
  let [frameTime, matchTimeMs] = [];
  const followRecording = async () => {
    for await (const frame of reader.readRecording("match", { token, follow: true }))
      [frameTime, matchTimeMs] = [getTime(), frame.timeMs];
  };
  const reading = settle(followRecording(), 36_000);
  await sleep(CUT_TIME_MS);
  if (!isControl) setRules(listCutRules(cluster, cluster.archives[0]));
  const result = describeResult(await reading);
  if (frameTime === undefined) throw new Error(`the token read no frame: ${result}`);
  const excessS = frameTime - expiryTime;
  const message = `the last frame came ${excessS.toFixed(1)} s after the token's expiry, with timeMs ${matchTimeMs}; the read: ${result}`;
  return createVerdict(excessS > TOLERANCE_S ? [message] : [], message);
});
