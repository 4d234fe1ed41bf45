//! Checks a module against ABI version 1.

use leasehold_protocol::{Error, check_limit, check_module_size};
use wasmparser::ValType::{self, I32, I64};
use wasmparser::types::{EntityType, TypesRef};
use wasmparser::{BinaryReaderError, FuncType, Parser, Payload, Validator, WasmFeatures};

use crate::data_flow::Signatures;
use crate::{
    CALL_EXPORT, IMPORT_MODULE, MAX_GUEST_PAGES, MEMORY_EXPORT, PRESENCE_EXPORT, UPGRADE_EXPORT,
};

/// Lime1 is what LLVM emits by default. In it and in SIMD, only stores, `memory.copy`, `memory.fill`,
/// `memory.grow` and `global.set` change an instance, and the instrumentation relies on that.
const FEATURES: WasmFeatures = WasmFeatures::LIME1.union(WasmFeatures::SIMD);

// These bound the fixed cost of a call, and keep most compilations far from their limits.
const MAX_FUNCTION_BYTES: usize = 128 * 1024;
const MAX_FUNCTIONS: usize = 8192;
const MAX_LOCALS: usize = 1024;
const MAX_GLOBALS: usize = 256;
const MAX_TABLE_ELEMENTS: usize = 8192;
/// Bounds the time of a validation. Compilers emit less than one such value per byte.
const MAX_CHECKED_VALUES: usize = 1 << 20;

type Signature = (&'static [ValType], &'static [ValType]);

const BYTES_ARGUMENT: Signature = (&[I32, I32], &[]);
const IMPORTS: [(&str, Signature); 13] = [
    ("get_key", (&[I32, I32], &[I32])),
    ("find_key", (&[I32, I32], &[I32])),
    ("create_record", (&[I32, I32, I32, I32], &[])),
    ("release_key", (&[I32], &[])),
    ("add_credit", (&[I32, I32, I32, I64], &[])),
    ("finish", BYTES_ARGUMENT),
    ("reply", BYTES_ARGUMENT),
    ("reject", BYTES_ARGUMENT),
    ("panic", BYTES_ARGUMENT),
    ("log_message", BYTES_ARGUMENT),
    ("get_remaining_fuel", (&[], &[I32])),
    ("get_connected_slots", (&[], &[I64])),
    ("send_message", (&[I64, I32, I32, I32], &[])),
];

/// Checks a module for deployment, in a time that is linear in its size.
pub fn validate_module(module: &[u8]) -> Result<(), Error> {
    validate_within_budget(module, MAX_CHECKED_VALUES)
}

pub(crate) fn validate_within_budget(
    module: &[u8],
    max_checked_values: usize,
) -> Result<(), Error> {
    check_module_size(module.len())?;
    if !Parser::is_core_wasm(module) {
        return Err(Error::Invalid("the program is not a binary WebAssembly module".to_owned()));
    }
    // The validator's own work grows with what this limits.
    check_functions(module, max_checked_values)?;
    let types = Validator::new_with_features(FEATURES).validate_all(module);
    let types = types.map_err(describe_invalid_module)?;
    let types = types.as_ref();
    check_imports(types)?;
    check_exports(types)?;
    check_limit("the module's number of globals", types.global_count() as usize, MAX_GLOBALS)?;
    let element_count =
        (0..types.table_count()).map(|index| types.table_at(index).initial).sum::<u64>();
    check_limit("the module's table size", element_count as usize, MAX_TABLE_ELEMENTS)?;
    let page_count = types.memory_at(0).initial as usize;
    check_limit("the module's initial memory in pages of 64 KiB", page_count, MAX_GUEST_PAGES)
        .map_err(|error| error.add_remedy("shrink its static data or its stack"))
}

pub(crate) fn describe_invalid_module(error: BinaryReaderError) -> Error {
    Error::Invalid(format!(
        "the module is not valid WebAssembly with the Lime1 and SIMD features: {error}"
    ))
}

fn check_functions(module: &[u8], max_checked_values: usize) -> Result<(), Error> {
    let check_code_limit = |subject, value, limit| {
        check_limit(subject, value, limit)
            .map_err(|error| error.add_remedy("build it with --release, or simplify its code"))
    };
    let (mut signatures, mut body_index, mut value_count) = (Signatures::default(), 0, 0);
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload.map_err(describe_invalid_module)?;
        signatures.read_payload(&payload).map_err(describe_invalid_module)?;
        match payload {
            Payload::CodeSectionStart { count, .. } => {
                check_code_limit(
                    "the module's number of functions",
                    count as usize,
                    MAX_FUNCTIONS,
                )?;
            }
            Payload::CodeSectionEntry(body) => {
                check_code_limit(
                    "a function's size in bytes",
                    body.as_bytes().len(),
                    MAX_FUNCTION_BYTES,
                )?;
                let locals = body.get_locals_reader().map_err(describe_invalid_module)?;
                let counts =
                    locals.into_iter().map_while(Result::ok).map(|(count, _)| count as usize);
                check_code_limit("a function's number of locals", counts.sum(), MAX_LOCALS)?;
                let count =
                    signatures.count_checked_values(&body, signatures.get_body_arity(body_index));
                value_count += count.map_err(describe_invalid_module)?;
                body_index += 1;
            }
            _ => {}
        }
    }
    let subject = "the number of values that the module's calls, blocks and branches pass";
    check_limit(subject, value_count, max_checked_values)
        .map_err(|error| error.add_remedy("use fewer parameters and results"))
}

fn check_imports(types: TypesRef<'_>) -> Result<(), Error> {
    for (module, name, entity) in types.core_imports().into_iter().flatten() {
        let known = IMPORTS.iter().find(|import| (IMPORT_MODULE, import.0) == (module, name));
        let Some(&(_, signature)) = known else {
            let names = IMPORTS.map(|import| import.0).join(", ");
            let hint = match module.starts_with("wasi") {
                true => ". Build for wasm32-unknown-unknown, which has no WASI",
                false => "",
            };
            return Err(Error::Invalid(format!(
                "the module imports {name:.64?} from {module:.64?}, but may import only these \
                 functions from {IMPORT_MODULE:?}: {names}{hint}"
            )));
        };
        check_signature(types, &format!("import {name:?}"), entity, signature)?;
    }
    Ok(())
}

fn check_exports(types: TypesRef<'_>) -> Result<(), Error> {
    let iterate_exports = || types.core_exports().into_iter().flatten();
    let find_export = |name| iterate_exports().find(|export| export.0 == name).map(|it| it.1);
    let Some(entity) = find_export(CALL_EXPORT) else {
        let hint = match iterate_exports().find(|export| export.0.starts_with("leasehold_call_v")) {
            Some((name, _)) => format!("{name:.64?} is of an ABI version that this release lacks"),
            None => "in Rust, add export_program!(YourProgram)".to_owned(),
        };
        return Err(Error::Invalid(format!("the module does not export {CALL_EXPORT:?}: {hint}")));
    };
    check_signature(types, &format!("export {CALL_EXPORT:?}"), entity, (&[I32], &[]))?;
    for name in [UPGRADE_EXPORT, PRESENCE_EXPORT] {
        if let Some(entity) = find_export(name) {
            check_signature(types, &format!("export {name:?}"), entity, (&[I32], &[]))?;
        }
    }
    match find_export(MEMORY_EXPORT) {
        Some(EntityType::Memory(_)) => Ok(()),
        _ => Err(Error::Invalid(format!(
            "the module does not export its memory as {MEMORY_EXPORT:?}"
        ))),
    }
}

fn check_signature(
    types: TypesRef<'_>,
    subject: &str,
    entity: EntityType,
    (parameters, results): Signature,
) -> Result<(), Error> {
    let expected = FuncType::new(parameters.iter().copied(), results.iter().copied());
    match entity {
        EntityType::Func(id) if *types[id].unwrap_func() == expected => Ok(()),
        _ => Err(Error::Invalid(format!("the module's {subject} must have the type {expected}"))),
    }
}
