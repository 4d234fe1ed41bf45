//! The benchmark's game, as a program and as native [`rules`].

pub mod rules;

use leasehold_program::{Context, Program, Result, Tick, export_program};

/// This crate, built for WebAssembly by `scripts/build-programs`.
#[cfg(not(target_arch = "wasm32"))]
pub const MODULE: &[u8] = include_bytes!("../skirmish.wasm");

pub struct Skirmish;
export_program!(Skirmish);

impl Program for Skirmish {
    fn handle_input(context: &mut Context, slot: u8, input: &[u8]) -> Result {
        Ok(rules::apply_input(context.iterate_values_mut().flatten(), slot, input)?)
    }

    fn handle_tick(context: &mut Context, _: Tick) -> Result {
        rules::apply_tick(context.iterate_values_mut().flatten());
        Ok(())
    }
}
