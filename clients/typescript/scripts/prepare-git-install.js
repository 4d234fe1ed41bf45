// Builds the SDK when another project installs it from a git URL. npm also runs this script in
// the workspace's own `npm ci`, which must not need Rust.

import { execSync } from "node:child_process";
import { join, sep } from "node:path";
import { root } from "./find-toolchain.js";

const isInWorkspace = join(process.env.INIT_CWD ?? root, sep).startsWith(root);
if (!isInWorkspace) execSync("npm run build", { stdio: "inherit" });
