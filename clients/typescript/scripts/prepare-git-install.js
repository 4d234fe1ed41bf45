// Builds the SDK when another project installs it from a git URL. npm installs a repository's root,
// so the workspace's package.json repeats the SDK's exports and dependencies. npm also runs this
// script in the workspace's own `npm ci`, which must not need Rust.

import { execSync } from "node:child_process";
import { join, sep } from "node:path";
import { root } from "./find-toolchain.js";

const isInWorkspace = join(process.env.INIT_CWD ?? root, sep).startsWith(root);
if (!isInWorkspace) execSync("npm run build --workspace clients/typescript", { stdio: "inherit" });
