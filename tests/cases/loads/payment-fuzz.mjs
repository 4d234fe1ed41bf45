// Random fees, refunds, credits, remainders, joins, releases and ends on few keys, so that they collide.
// Each partition has its own 18 keys, whose balances and held credits must keep their total in every read.
// Usage: node payment-fuzz.mjs [DURATION_S]. With --control, no node is killed or paused.
import { Transaction, isControl, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const [PARTITION_COUNT, WORKER_COUNT, TOTAL] = [40, 4, 6000n];
const getRandomInteger = (limit) => Math.floor(Math.random() * limit);
const chooseItem = (items) => items[getRandomInteger(items.length)];
const createList = (maxLength, createItem) =>
  Array.from({ length: getRandomInteger(maxLength + 1) }, createItem);
const chooseAmount = () => chooseItem([0, 1, 1, 2, 3, 7]);

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 3, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect({ timeoutMs: 10_000 });
  const deadline = Date.now() + 1000 * (Number(process.argv[2]) || 120);
  const [counts, violations] = [{}, []];
  let nameCount = 0;
  const countResult = (name, promise) =>
    withTimeout(promise, 12_000).then(
      (value) => ((counts[name] = (counts[name] ?? 0) + 1), value),
      (error) =>
        void (counts[error.code ?? error.message] = (counts[error.code ?? error.message] ?? 0) + 1),
    );

  async function runPartition(partition) {
    const prefixes = ["a/", "a/x/", "b/", "c/"].map((name) => `p${partition}/${name}`);
    const wallets = [0, 1, 2, 3, 4, 5].map((index) => `p${partition}/wallet${index}`);
    const prefixedKeys = prefixes.flatMap((prefix) =>
      [0, 1, 2].map((index) => `${prefix}${index}`),
    );
    const keys = [...wallets, ...prefixedKeys];
    await client.write(
      wallets.reduce((transaction, key) => transaction.add(key, TOTAL / 6n), new Transaction()),
    );
    const deleteEmpty = (key) => new Transaction().expectValue(key, new Uint8Array(8)).delete(key);
    function createPayments(sources, targets, creditTargets) {
      const transaction = new Transaction();
      createList(2, () =>
        transaction.transfer(chooseItem(sources), chooseItem(targets), chooseAmount()),
      );
      if (creditTargets)
        createList(2, () =>
          transaction.credit(chooseItem(sources), chooseItem(creditTargets), chooseAmount()),
        );
      return transaction;
    }
    const createLockOptions = (heldKeys) => ({
      fees: createList(2, () => ({
        source: chooseItem(getRandomInteger(4) ? wallets : keys),
        target: chooseItem(heldKeys),
        amount: chooseAmount(),
      })),
      refunds: createList(1, () => ({
        source: chooseItem(heldKeys),
        target: chooseItem(keys),
        amount: chooseAmount(),
      })),
      transaction: getRandomInteger(3) ? undefined : createPayments(wallets, keys, keys),
    });

    async function runMatch() {
      const ownedPrefixes = createList(1, () => chooseItem(prefixes));
      const listedKeys = [
        ...new Set([chooseItem(prefixedKeys), ...createList(1, () => chooseItem(keys))]),
      ].slice(ownedPrefixes.length);
      const ownedKeys = keys.filter((key) =>
        ownedPrefixes.some((prefix) => key.startsWith(prefix)),
      );
      const prefixOptions = getRandomInteger(2)
        ? { prefixes: ownedPrefixes }
        : {
            temporary: ownedPrefixes,
            remainders: ownedPrefixes.map((prefix) => ({ prefix, target: chooseItem(keys) })),
          };
      const match = await countResult(
        prefixOptions.temporary?.length ? "temporary" : "delegate",
        client.delegate(`match/${nameCount++}`, {
          keys: listedKeys,
          ...prefixOptions,
          ...createLockOptions([...listedKeys, ...ownedKeys]),
          durationMs: 2000 + getRandomInteger(6000),
          standby: !getRandomInteger(2),
          reassign: !getRandomInteger(3),
          autoResume: !getRandomInteger(2),
        }),
      );
      if (!match?.apply) return;
      const listHeldKeys = () => [...match.state.keys, ...ownedKeys];
      for (let step = getRandomInteger(14); step > 0; step--) {
        match.acknowledgeRollback();
        const [heldKeys, addedKey] = [listHeldKeys(), chooseItem(keys)];
        if (heldKeys.length === 0) break;
        chooseItem([
          () => countResult("apply", match.apply(createPayments(heldKeys, heldKeys))),
          () => countResult("delete", match.apply(deleteEmpty(chooseItem(heldKeys)))),
          () =>
            countResult(
              "release",
              match.apply(createPayments(heldKeys, heldKeys).release(chooseItem(heldKeys))),
            ),
          () =>
            countResult(
              "join",
              match.addKeys([addedKey], createLockOptions([...heldKeys, addedKey])),
            ),
          () => countResult("executor_read", match.read()),
        ])();
        await sleep(getRandomInteger(300));
        if (!getRandomInteger(15))
          await countResult(
            "resume",
            match.revoke().then(() => match.resume()),
          );
      }
      match.acknowledgeRollback();
      const heldKeys = listHeldKeys();
      await chooseItem([
        () =>
          countResult(
            "finish",
            match.finish(heldKeys.length ? createPayments(heldKeys, heldKeys, keys) : undefined),
          ),
        () => countResult("revoke", match.revoke()),
        () => countResult("abandon", match.abandon()),
        () => {},
      ])();
      match.close();
    }

    /** Moves the balances under a prefix to a wallet, so that the prefix can be temporary again. */
    async function clearPrefix() {
      const prefix = chooseItem(prefixes);
      const records = await client.read(keys.filter((key) => key.startsWith(prefix)));
      const transaction = new Transaction().expectUnchanged(records);
      for (const key of records.keys)
        transaction.credit(key, chooseItem(wallets), records.getInteger(key)).delete(key);
      await client.write(transaction);
    }

    for (let worker = 0; worker < WORKER_COUNT; worker++) {
      (async () => {
        for (; Date.now() < deadline; await sleep(50)) {
          if (worker > 0) await runMatch().catch((error) => console.log(error.message));
          else
            await countResult(
              "write",
              getRandomInteger(2) ? clearPrefix() : client.write(createPayments(keys, keys, keys)),
            );
        }
      })();
    }
    for (; Date.now() < deadline + 10_000; await sleep(400)) {
      const records = await countResult("read", client.read(keys));
      const total =
        records?.keys?.reduce(
          (sum, key) => sum + records.getInteger(key) + records.getHeldCredit(key),
          0n,
        ) ?? TOTAL;
      if (total !== TOTAL)
        return violations.push(`partition ${partition} has ${total} at height ${records.height}`);
    }
  }

  async function injectFaults() {
    for (await sleep(5000); !isControl && Date.now() < deadline; await sleep(4000)) {
      const node =
        (!getRandomInteger(3) && (await cluster.findLeader())) || chooseItem(cluster.executors);
      counts.fault = (counts.fault ?? 0) + 1;
      if (!getRandomInteger(3)) await cluster.pauseNode(node, getRandomInteger(2500));
      else
        await cluster
          .stopNode(node, chooseItem(["SIGKILL", "SIGTERM"]))
          .then(() => cluster.startNodes([node]));
    }
  }
  await Promise.all([
    injectFaults(),
    ...Array.from({ length: PARTITION_COUNT }, (_, partition) => runPartition(partition)),
  ]);
  console.log(JSON.stringify(counts));
  violations.push(
    ...cluster.unexpectedExits.map((exit) => JSON.stringify(exit)),
    ...cluster.searchLogs(/ERROR|panic/).slice(0, 5),
  );
  return {
    hasPassed: violations.length === 0,
    message: violations.join("; ") || "every read has the total",
  };
});
