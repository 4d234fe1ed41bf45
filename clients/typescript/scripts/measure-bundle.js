import { fileURLToPath } from "node:url";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { build } from "esbuild";

/** Returns the sizes of the SDK as one minified module. */
export async function measureBundle() {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("../dist/index.js", import.meta.url))],
    bundle: true,
    minify: true,
    format: "esm",
    write: false,
  });
  const bundle = outputFiles[0].contents;
  return {
    byteCount: bundle.length,
    brotliBytes: brotliCompressSync(bundle).length,
    gzipBytes: gzipSync(bundle).length,
  };
}
