// The minified SDK must be at most 200 kB with brotli. `--control` allows 230 kB.
import { measureBundle } from "../../../clients/typescript/scripts/measure-bundle.js";
import { isControl, runCase } from "../support/case.mjs";

await runCase(async () => {
  const { brotliBytes } = await measureBundle();
  return {
    hasPassed: brotliBytes <= (isControl ? 230000 : 200000),
    message: `the bundle has ${brotliBytes} bytes with brotli`,
  };
});
