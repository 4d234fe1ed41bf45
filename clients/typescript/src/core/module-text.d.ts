import type { EncodedModule } from "./module-encoding.js";

/** `scripts/build-core.js` writes it to `dist`. */
export declare const ENCODED_MODULE: EncodedModule;
