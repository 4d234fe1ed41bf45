// docs/reference/rust-sdk.md, Handles: "A restarted server calls list_delegations and attaches to each".
// The server lists over 1,024 delegations while an executor drains. With --control, none drains.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 4000;
const LISTER_COUNT = 8;

const PASS_MESSAGE = "every listing has each name once";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const names = Array.from({ length: MATCH_COUNT }, (_, index) => `match/${index}`);
  for (const game of await Promise.all(
    names.map((name) => client.delegate(name, { keys: [name] })),
  ))
    game.close();
  let longest = [];
  for (const executor of ["executor-1", "executor-2", "executor-1"]) {
    if (longest.length > MATCH_COUNT) break;
    if (!isControl) cluster.signalNode(executor, "SIGTERM");
    const deadline = Date.now() + 5000;
    await Promise.all(
      Array.from({ length: LISTER_COUNT }, async (_, index) => {
        await sleep(7 * index);
        while (Date.now() < deadline) {
          const listing = await client.listDelegations();
          if (listing.length > longest.length) longest = listing;
        }
      }),
    );
    if (!isControl) cluster.startNode(executor);
    await sleep(2000);
  }
  if (longest.length === MATCH_COUNT) return createVerdict([], PASS_MESSAGE);
  const activeCount = longest.filter(({ end }) => end === null).length;
  const errorCodes = await Promise.all(
    longest
      .map(async ({ name }) => {
        const game = await client.attach(name, { autoResume: true });
        await sleep(3000);
        await game.apply(new Transaction().add(name, 1));
      })
      .map((result) => result.catch(({ code }) => code)),
  );
  const displacedCount = errorCodes.filter((code) => code === "displaced").length;
  return createVerdict(
    [
      `one listing has ${activeCount} active delegations for ${MATCH_COUNT} names, and attaching to each displaces ${displacedCount} of the server's own handles`,
    ],
    PASS_MESSAGE,
  );
});
