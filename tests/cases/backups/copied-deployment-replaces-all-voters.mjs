// `copied-deployment-restarts-chain` with all five voters replaced. Only the executor's host knows that the chain has started.
process.argv.push("--all");
await import("./copied-deployment-restarts-chain.mjs");
