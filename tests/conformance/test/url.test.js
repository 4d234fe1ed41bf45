// A profile that has only a replica's URL, which behaves as a load balancer with affinity does.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DevCluster } from "@leasehold/client/node";
import { BINARY, SDKS, startAdapter } from "../adapters.js";

const options = ["--tls", "--replicas", "1", "--archives", "1", "--relays", "1"];
const cluster = await DevCluster.start(BINARY, options);
after(() => cluster.stop());
const profile = await readFile(cluster.profilePath, "utf8");
const replicaUrl = profile.match(/https:[^"]*/g)[5];
const profilePath = cluster.profilePath.replace("client.toml", "url.toml");
await writeFile(profilePath, `${profile.replace(/^\w+ = \[[^\]]*\]/gm, "")}url = "${replicaUrl}"`);

describe("with one URL", { concurrency: 3, timeout: 120_000 }, () => {
  for (const sdk of SDKS)
    test(`${sdk} writes, plays, observes, and reads history and a recording`, async (context) => {
      const run = await startAdapter(context, sdk, profilePath);
      const key = `${sdk}/score`;
      await run(`write put:${key}:a`);
      await run(`delegate game ${sdk} ${key} record`);
      await run(`join spectator ${await run("observer_token game")}`);
      await run(`apply game put:${key}:b`);
      assert.equal(await run("event spectator update"), `0 ${key}`);
      await run("finish game done");
      assert.equal(await run(`read ${key}`), "62");
      assert.match(await run(`history ${key} -`), new RegExp(`^${key}:61:`));
      while (!(await run(`recording ${sdk}`)).includes(`${key}=62`)) await sleep(100);
    });
});
