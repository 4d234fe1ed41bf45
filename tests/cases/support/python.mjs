/** Runs the Python programs of cases on the checkout's SDK. */
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { CHECKOUT, runProgram } from "./case.mjs";

export const PYTHON_ENVIRONMENT = {
  ...process.env,
  PYTHONPATH: join(CHECKOUT, "clients/python/src"),
  PYTHONDONTWRITEBYTECODE: "1",
  LEASEHOLD_LIBRARY: join(CHECKOUT, "target/release/libleasehold_ffi.so"),
};

/** Runs the `.py` file beside the script `scriptUrl`, with the cluster's profile and `options`. Returns its JSON output. */
export async function runPython(scriptUrl, cluster, ...options) {
  const path = fileURLToPath(scriptUrl).replace(/\.mjs$/, ".py");
  const settings = { env: PYTHON_ENVIRONMENT, timeout: 120_000 };
  const { stdout } = await runProgram("python3", [path, cluster.profilePath, ...options], settings);
  return JSON.parse(stdout);
}
