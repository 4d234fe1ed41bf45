/** Slow and failing disks. */
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { fileURLToPath } from "node:url";

/** Loads `disk-faults.c` into each ledger node. Its control files are in `node.faultDirectory`. */
export function enableDiskFaults(cluster) {
  const library = `${cluster.directory}/disk-faults.so`;
  const source = fileURLToPath(new URL("disk-faults.c", import.meta.url));
  execFileSync("gcc", ["-shared", "-fPIC", "-O2", "-o", library, source, "-ldl"]);
  for (const node of cluster.ledgerNodes) {
    node.faultDirectory = `${cluster.directory}/faults-${node.name}`;
    fs.mkdirSync(node.faultDirectory);
    node.environment = { LD_PRELOAD: library, DISK_FAULT_DIRECTORY: node.faultDirectory };
  }
}
