//! Makes NaNs canonical, since their bits differ between CPUs.
//!
//! A scalar becomes so only where its bits could be observed. Any instruction can observe the bits
//! of a vector, so its lanes become canonical wherever one could get a new NaN.

use wasm_encoder::InstructionSink;
use wasmparser::Operator::{self, *};

use crate::instrumentation::Scratch;

const F32_NAN: u32 = 0x7fc0 << 16;
const F64_NAN: u64 = 0x7ff8 << 48;

#[derive(Clone, Copy)]
pub(crate) enum Float {
    F32,
    F64,
}

/// Returns the type of the last operand, if `operator` reveals its bits.
pub(crate) fn find_revealed_operand(operator: &Operator<'_>) -> Option<Float> {
    match operator {
        F32Store { .. } | I32ReinterpretF32 | F32Copysign => Some(Float::F32),
        F64Store { .. } | I64ReinterpretF64 | F64Copysign => Some(Float::F64),
        F32x4Splat | F32x4ReplaceLane { .. } => Some(Float::F32),
        F64x2Splat | F64x2ReplaceLane { .. } => Some(Float::F64),
        _ => None,
    }
}

/// Returns the type of the result's lanes, if the CPU chooses the bits of a NaN in them.
pub(crate) fn find_computed_lanes(operator: &Operator<'_>) -> Option<Float> {
    match operator {
        F32x4Add | F32x4Sub | F32x4Mul | F32x4Div | F32x4Sqrt | F32x4Min | F32x4Max | F32x4Ceil
        | F32x4Floor | F32x4Trunc | F32x4Nearest | F32x4DemoteF64x2Zero => Some(Float::F32),
        F64x2Add | F64x2Sub | F64x2Mul | F64x2Div | F64x2Sqrt | F64x2Min | F64x2Max | F64x2Ceil
        | F64x2Floor | F64x2Trunc | F64x2Nearest | F64x2PromoteLowF32x4 => Some(Float::F64),
        _ => None,
    }
}

/// Precedes `operator`.
pub(crate) fn canonicalize_operand(
    sink: &mut InstructionSink<'_>,
    operator: &Operator<'_>,
    &Scratch { f32, f64, .. }: &Scratch,
) {
    match find_revealed_operand(operator) {
        Some(Float::F32) => {
            sink.local_tee(f32).f32_const(f32::from_bits(F32_NAN).into());
            sink.local_get(f32).local_get(f32).f32_eq().select();
        }
        Some(Float::F64) => {
            sink.local_tee(f64).f64_const(f64::from_bits(F64_NAN).into());
            sink.local_get(f64).local_get(f64).f64_eq().select();
        }
        None => {}
    }
}

/// Follows `operator`.
pub(crate) fn canonicalize_result(
    sink: &mut InstructionSink<'_>,
    operator: &Operator<'_>,
    &Scratch { v128, .. }: &Scratch,
) {
    match find_computed_lanes(operator) {
        Some(Float::F32) => {
            sink.local_tee(v128).i32_const(F32_NAN as i32).i32x4_splat();
            sink.local_get(v128).local_get(v128).f32x4_eq().v128_bitselect();
        }
        Some(Float::F64) => {
            sink.local_tee(v128).i64_const(F64_NAN as i64).i64x2_splat();
            sink.local_get(v128).local_get(v128).f64x2_eq().v128_bitselect();
        }
        None => {}
    }
}
