// "Without random_seed, nobody outside the executor can predict a draw."
// One call of a Rust program draws a public 64-bit ID for a deal, and then each player's private hand.
// A player with a token computes the opponent's hand from the ID. With --control the ID is drawn in
// a call of its own. The script builds the program against crates/program, and so needs the Rust
// target wasm32-unknown-unknown, on the PATH or in target/wasm-toolchain.
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const SOURCE = `
use leasehold_program::{Context, Program, Result, export_program};
struct Dealer;
export_program!(Dealer);
impl Program for Dealer {
    fn handle_input(context: &mut Context, _: u8, input: &[u8]) -> Result {
        if input != b"hands" {
            let deal_id = context.draw_random();
            context.set_value(0, deal_id.to_le_bytes());
        }
        for index in 1..context.count_records() {
            let hand = [(); 5].map(|()| (context.draw_random() % 52) as u8);
            context.set_value(index, hand);
        }
        Ok(())
    }
}`;
const toU64 = (value) => BigInt.asUintN(64, value);
const invertShift = (value, bits) => value ^ (value >> bits) ^ (value >> (2n * bits));
const recoverState = (draw) =>
  invertShift(
    toU64(
      invertShift(toU64(invertShift(draw, 31n) * 0x319642b2d24d8ec3n), 27n) * 0x96de1b173f119089n,
    ),
    30n,
  );
function computeDraw(state, distance) {
  let value = toU64(state + BigInt(distance) * 0x9e3779b97f4a7c15n);
  value = toU64((value ^ (value >> 30n)) * 0xbf58476d1ce4e5b9n);
  value = toU64((value ^ (value >> 27n)) * 0x94d049bb133111ebn);
  return value ^ (value >> 31n);
}

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const directory = join(cluster.directory, "dealer");
  mkdirSync(join(directory, "src"), { recursive: true });
  writeFileSync(join(directory, "src/lib.rs"), SOURCE);
  writeFileSync(
    join(directory, "Cargo.toml"),
    `[package]\nname = "dealer"\nedition = "2024"\n[workspace]\n[lib]\ncrate-type = ["cdylib"]
[dependencies]\nleasehold-program = { path = ${JSON.stringify(resolve("crates/program"))} }\n[profile.release]\nlto = true\nstrip = true\n`,
  );
  const env = {
    ...process.env,
    PATH: `${resolve("target/wasm-toolchain/bin")}:${process.env.PATH}`,
    CARGO_TARGET_DIR: join(directory, "target"),
  };
  execFileSync("cargo", ["build", "--quiet", "--release", "--target", "wasm32-unknown-unknown"], {
    cwd: directory,
    env,
  });
  const program = await client.deployProgram(
    readFileSync(join(directory, "target/wasm32-unknown-unknown/release/dealer.wasm")),
  );

  const game = await client.delegate("cards", {
    keys: ["deal", "hand/ann", "hand/bob"],
    privatePrefixes: ["hand/"],
    program,
  });
  const ann = await client.join(
    game.issueToken(1, { mayCall: true, rules: [], readable: ["deal", "hand/ann"] }),
  );
  let predictedCount = 0;
  for (let round = 0; round < 20; round++) {
    await ann.call("deal");
    if (isControl) await ann.call("hands");
    const visible = await ann.read();
    if (visible.getValue("hand/bob")) throw new Error("the token can read hand/bob");
    const state = recoverState(visible.getInteger("deal"));
    const predicted = [6, 7, 8, 9, 10].map((distance) => computeDraw(state, distance) % 52n);
    predictedCount += Number(predicted.join() === (await game.read()).getValue("hand/bob").join());
  }
  return {
    hasPassed: predictedCount === 0,
    message: `a player computed the opponent's private hand in ${predictedCount} of 20 deals`,
  };
});
