import { statSync } from "node:fs";
import { BINARY } from "./case.mjs";

/**
 * A limit under which an executor loads a small program and cannot compile a large one. The binary
 * is mapped too, so the limit follows its size. Both hold at 15 MiB less and more too.
 */
export const ADDRESS_SPACE_KIBIBYTES = Math.ceil(statSync(BINARY).size / 1024) + 296 * 1024;
