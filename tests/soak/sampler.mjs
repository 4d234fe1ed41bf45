/** Measures the nodes from outside. */
import fs from "node:fs";
import { join } from "node:path";

/** A fault or a compaction can remove a process or a file at any time. */
function readOptional(read) {
  try {
    return read();
  } catch (error) {
    if (!["ENOENT", "ESRCH"].includes(error.code)) throw error;
  }
}

/** Returns the allocated bytes. */
function countPathBytes(path) {
  const countBytes = () => {
    const metadata = fs.lstatSync(path);
    if (!metadata.isDirectory()) return metadata.blocks * 512;
    return fs.readdirSync(path).reduce((sum, name) => sum + countPathBytes(join(path, name)), 0);
  };
  return readOptional(countBytes) ?? 0;
}

/** Memory is the anonymous resident part: the rest is the binary. Returns undefined if `pid` has exited. */
export function sampleProcess(pid) {
  return readOptional(() => {
    const status = fs.readFileSync(`/proc/${pid}/status`, "utf8");
    const readField = (name) => Number(new RegExp(`^${name}:\\s+(\\d+)`, "m").exec(status)?.[1]);
    if (Number.isNaN(readField("RssAnon"))) return undefined;
    const times = fs.readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
    return {
      pid,
      memoryBytes: readField("RssAnon") * 1024,
      fileCount: fs.readdirSync(`/proc/${pid}/fd`).length,
      threadCount: readField("Threads"),
      cpuS: (Number(times[11]) + Number(times[12])) / 100,
    };
  });
}

async function readMetrics(node) {
  const response = await fetch(`${node.http}/metrics`, { signal: AbortSignal.timeout(2000) });
  const samples = (await response.text()).matchAll(/^leasehold_(\S*bytes\S*) (\S+)$/gm);
  return Object.fromEntries([...samples].map(([, name, value]) => [name, Number(value)]));
}

/** `metrics` has the node's metrics in bytes, unless it does not answer. */
export async function sampleNode(node) {
  const sample = sampleProcess(node.pid);
  if (!sample) return undefined;
  if (!node.environment?.MIMALLOC_PURGE_DELAY) {
    sample.retainedMemoryBytes = sample.memoryBytes;
    delete sample.memoryBytes;
  }
  if (node.data_dir) {
    sample.diskBytes = countPathBytes(node.data_dir);
    const names = readOptional(() => fs.readdirSync(node.data_dir)) ?? [];
    sample.entries = Object.fromEntries(
      names.map((name) => [name, countPathBytes(join(node.data_dir, name))]),
    );
  }
  return { ...sample, metrics: await readMetrics(node).catch(() => undefined) };
}
