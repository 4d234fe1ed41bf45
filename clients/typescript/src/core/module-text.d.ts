/** The module's bytes, one per character. `scripts/build-core.js` writes it to `dist`. */
export declare const MODULE_TEXT: string;
