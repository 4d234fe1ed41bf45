/** Backups under load, and the restore of one once everything else is recorded. */
import { connect } from "@leasehold/client/node";
import { Transaction } from "@leasehold/client";
import { readListing } from "./feeds.js";
import { waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

const BACKUP_FILE = "past.backup";

function parseBackupOutput(output) {
  const [, height, hash] = /height (\d+) with state hash (\w+)/.exec(output);
  return { backupHeight: Number(height), hash };
}

/** Takes one backup as of the height of a listing, and one of the present state. */
export async function takeBackups({ cluster, client, playerClient, recordEvent }) {
  const listing = await waitUntil("a listing", 60000, () => readListing(playerClient, KEY_PREFIX));
  const pastOptions = ["--height", String(listing.height)];
  const pastOutput = await cluster.runRequiredCommand("backup", BACKUP_FILE, ...pastOptions);
  recordEvent("backup", {
    ...{ file: BACKUP_FILE, minHeight: listing.height, maxHeight: listing.height },
    ...{ records: listing.records, ...parseBackupOutput(pastOutput) },
  });
  const minHeight = await client.getHeight();
  const output = await cluster.runRequiredCommand("backup", "present.backup");
  const maxHeight = await client.getHeight();
  recordEvent("backup", { minHeight, maxHeight, ...parseBackupOutput(output) });
}

const getCode = (request) =>
  request.then(
    () => "ok",
    (error) => error.code,
  );

/** Resumes a delegation that the restore has reverted, and commits a transaction on its successor. */
async function continueMatch(client) {
  const delegations = await client.listDelegations();
  const { name, assignment } = delegations.find((d) => d.name.startsWith("show/"));
  const { number } = await client.resume(assignment.number);
  const handle = await client.attach(name);
  const applied = await handle.apply(new Transaction().add(`${KEY_PREFIX}${name}/count`, 1));
  await applied.committed;
  return number;
}

export async function restoreBackup({ cluster, client: oldClient, recordEvent }) {
  const lostHeight = await oldClient.getHeight();
  await Promise.all(cluster.nodes.map((node) => cluster.stopNode(node, "SIGKILL")));
  const output = await cluster.runRequiredCommand("restore", BACKUP_FILE);
  await cluster.installAll();
  const connectAs = (name) =>
    connect(`${cluster.directory}/deployment/profiles/${name}/profile.toml`);
  const [client, reader] = await Promise.all(["audit", "reader"].map(connectAs));
  const { height: firstHeight, records } = await readListing(reader, KEY_PREFIX);
  const write = new Transaction().put(`${KEY_PREFIX}restored`, "");
  const codes = {
    oldClient: await getCode(oldClient.write(write)),
    lostFeed: await getCode(reader.followChanges(KEY_PREFIX, lostHeight).next()),
    newClient: await getCode(client.write(write)),
  };
  const successor = await continueMatch(client);
  recordEvent("restore", { ...parseBackupOutput(output), firstHeight, records, codes, successor });
}
