#!/usr/bin/env node
// After a failed fdatasync, Linux marks the pages clean and keeps them in the page cache. The voter exits,
// reads them back at its restart, syncs without an error, and counts the entry as durable although it is on no disk.
// Each voter has a real ext4 on a loop device, backed by a thin pool (a tmpfs) that is full for a moment. A write is
// confirmed after the restart, and is on no disk after a clean reboot (unmount and mount).
// `--control` never fills the pool. Needs mkfs.ext4, fstrim and loop devices.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import {
  Transaction,
  isControl,
  log,
  pollUntil,
  runCase,
  runShell,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { requestJson } from "../support/http.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const pool = `${cluster.directory}/pool`;
  const getImagePath = (node) => `${pool}/${node.name}.img`;
  const mountDisk = (node) =>
    runShell(`mount -o loop,errors=continue ${getImagePath(node)} ${node.data_dir}`);
  runShell(
    `mkdir ${pool}; mount -t tmpfs -o size=96m,huge=never pool ${pool} || mount -t tmpfs -o size=96m pool ${pool}`,
  );
  process.prependListener("exit", () =>
    runShell(`umount -l ${cluster.voters.map((node) => node.data_dir).join(" ")} ${pool} || true`),
  );
  for (const node of cluster.voters) {
    const image = getImagePath(node);
    runShell(
      `truncate -s 32M ${image}; mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 ${image}; fallocate -l 32M ${image}`,
    );
    runShell(`mv ${node.data_dir} ${node.data_dir}.old; mkdir ${node.data_dir}`);
    mountDisk(node);
    // The metadata and the journal stay allocated, so only new data blocks need the pool.
    runShell(
      `cp -a ${node.data_dir}.old/. ${node.data_dir}; sync -f ${node.data_dir}; fstrim ${node.data_dir}`,
    );
  }
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  await client.write(new Transaction().put("record/first", "first"));

  // The remaining 20 KiB suffice for empty blocks.
  if (!isControl)
    runShell(
      `dd if=/dev/zero of=${pool}/filler bs=4k 2>/dev/null || truncate -s -20K ${pool}/filler`,
    );
  const value = randomBytes(60000);
  const write = client.write(new Transaction().put("record/second", value));
  if (!isControl) {
    await waitUntil("the exit of a voter", 10000, () =>
      cluster.voters.some((node) => !cluster.isRunning(node)),
    );
    await sleep(1000);
    fs.rmSync(`${pool}/filler`);
    const exited = cluster.voters.filter((node) => !cluster.isRunning(node));
    exited.forEach((node) =>
      log(node.name, fs.readFileSync(node.log, "utf8").trim().split("\n").at(-1)),
    );
    // On a busy machine, a voter can report its failed sync only now.
    const restarted = new Set(exited);
    cluster.handleExit = (node) => {
      if (restarted.has(node)) return;
      restarted.add(node);
      log(`${node.name} exited late`);
      cluster.startNode(node);
    };
    await cluster.startNodes(exited);
  }
  await write;
  log("the write was confirmed");
  await sleep(2000);

  cluster.handleExit = undefined;
  await Promise.all(cluster.voters.map((node) => cluster.stopNode(node, "SIGTERM")));
  for (const node of cluster.voters) {
    runShell(`umount ${node.data_dir}`);
    mountDisk(node);
  }
  const hasValue = (node) =>
    fs
      .readdirSync(node.data_dir)
      .some(
        (name) =>
          name.endsWith(".log") && fs.readFileSync(`${node.data_dir}/${name}`).includes(value),
      );
  const copyCount = cluster.voters.filter(hasValue).length;
  cluster.voters.forEach((node) => cluster.startNode(node));
  let response;
  await pollUntil(
    15000,
    async () =>
      (response = await requestJson(`${cluster.voters[0].http}/v1/records?key=record/second`, 7000))
        .status === 200,
  );
  const isIntact = response.body?.records?.[0].value === value.toString("base64");
  return {
    hasPassed: isIntact && copyCount >= 3,
    message: `the confirmed write is on ${copyCount} of 5 disks, and a read after the reboot gives ${isIntact ? "its value" : (response.body?.error?.code ?? "another value")}`,
  };
});
