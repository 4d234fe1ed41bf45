// `retire-reports-key-that-stays-valid` with a key that a copied profile has withdrawn, and a restore.
process.argv.push("--restore");
await import("./retire-reports-key-that-stays-valid.mjs");
