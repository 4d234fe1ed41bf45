/** The files of a ledger node's record store. */
import fs from "node:fs";

/** Returns the paths of the files with records, oldest first. */
export function listTables(node) {
  const getNumber = (path) => Number(path.split("/").at(-1));
  return fs
    .readdirSync(node.data_dir, { recursive: true })
    .filter((path) => /^store-\w+\/keyspaces\/1\/tables\/\d+$/.test(path))
    .sort((left, right) => getNumber(left) - getNumber(right))
    .map((path) => `${node.data_dir}/${path}`);
}
