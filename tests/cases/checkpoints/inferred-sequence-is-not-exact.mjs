// P1, `Applied.isSequenceExact`: an exact sequence is the transaction's own.
// A subscribed writer sends a burst, and its path to the executor fails. Flow control has let some of its own updates
// pass, but not their acknowledgement. Another writer then applies as many transactions.
// With --control, the other writer applies one more, so that the counts do not coincide.
import { createNetwork } from "../support/network.mjs";
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const PASS_MESSAGE = "every exact sequence is right";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const other = await client.delegate("match", {
    keys: ["board", "other"],
    slot: 1,
    subscribe: true,
    checkpointIntervalMs: 60_000,
  });
  const network = await createNetwork(cluster.profilePath);
  const writerClient = await cluster.connect({ createSocket: network.createSocket });
  const writer = await writerClient.attach("match", { subscribe: true, autoRevoke: false });
  const results = [];
  let submittedCount = 0;
  // Each burst fills a part of the update window, until one crosses its end.
  for (let burst = 0; writer.state.sequence === results.length; burst++) {
    if (burst === 20) return createVerdict([], PASS_MESSAGE);
    if (burst > 0) {
      network.executor.dropsRequests = false;
      network.executor.resetConnections();
      while (results.length < submittedCount) await sleep(50);
      await writer.read();
    }
    for (let index = 0; index < 500; index++) {
      const expected = ++submittedCount;
      writer
        .apply(new Transaction().put("board", new Uint8Array(1000 + 50 * burst)))
        .then((applied) => results.push({ ...applied, expected }));
    }
    await new Promise((done) =>
      [...network.executor.sockets].forEach((socket) =>
        socket.prependOnceListener("message", () => done((network.executor.dropsRequests = true))),
      ),
    );
    await sleep(200);
  }
  const unacknowledgedCount = writer.state.sequence - results.length;
  console.log(
    `the writer has ${writer.state.sequence} updates and ${results.length} acknowledgements; ${other.state.sequence} are applied`,
  );
  const appliedCount = other.state.sequence;
  const otherSequences = [];
  for (let index = 0; index < unacknowledgedCount + isControl; index++)
    otherSequences.push((await other.apply(new Transaction().add("other", 1))).sequence);
  other.requestCheckpoint();
  await sleep(800);
  network.executor.setPartitioned(true);
  network.executor.resetConnections();
  for (let step = 0; step < 100 && results.length < appliedCount; step++) await sleep(100);
  writerClient.close();
  if (results.length < appliedCount)
    throw new Error("the writer did not learn its outcomes from the ledger");
  const wrong = results.filter(
    ({ isSequenceExact, sequence, expected }) => isSequenceExact && sequence !== expected,
  );
  const last = wrong.at(-1);
  return createVerdict(
    last
      ? [
          `${wrong.length} exact sequences are wrong: ${last.sequence} for ${last.expected}, and the other writer got ${otherSequences[0]} to ${otherSequences.at(-1)}`,
        ]
      : [],
    PASS_MESSAGE,
  );
});
