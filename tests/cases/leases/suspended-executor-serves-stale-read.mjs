// `Delegation.read` "includes every transaction that was acknowledged before". An executor and one client are
// cut from the ledger. The match reverts, is reassigned, and commits further transactions. The old executor,
// past its self-fence, still answers that client's read, with rolled-back state. `--control` cuts nothing.
import { TIMEOUT, Transaction, isControl, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies, startProxy } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  const [first] = cluster.executors;
  const link = await addLedgerProxies(first);
  await cluster.startNodes();
  const addresses = await Promise.all(
    cluster.voters.map((voter) => startProxy(new URL(voter.http).host, link)),
  );
  const owner = await cluster.connect();
  const reader = await cluster.connect({
    ledgerUrls: addresses.map((address) => `http://${address}`),
  });
  const game = await owner.delegate("match", {
    keys: ["sword"],
    executor: first.name,
    reassign: true,
  });
  await (
    await game.apply(new Transaction().put("sword", "ann"))
  ).committed;
  const view = await reader.attach("match", { slot: 1 });

  link.isCut = !isControl;
  const applied = await game.apply(new Transaction().put("sword", "bob"));
  console.log(
    "sword=bob:",
    await applied.committed.then(
      () => "committed",
      (error) => error.code,
    ),
  );
  game.acknowledgeRollback();
  await (
    await game.apply(new Transaction().put("sword", "carol"))
  ).committed;
  await sleep(3000);
  const state = await withTimeout(
    view.read().catch(() => TIMEOUT),
    5000,
  );
  if (state === TIMEOUT) return { hasPassed: !isControl, message: "the read returned no state" };
  return {
    hasPassed: state.getText("sword") === "carol",
    message: `3 s after sword=carol committed, read() returned sword=${state.getText("sword")} (handle: ${view.connectionState})`,
  };
});
