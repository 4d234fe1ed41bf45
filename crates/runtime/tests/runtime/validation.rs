use leasehold_module::validate_module;

use crate::{assemble_module, assert_error};

#[test]
fn names_the_missing_export_and_the_forbidden_import() {
    let call = r#"(func (export "leasehold_call_v1") (param i32))"#;
    for (fields, expected) in [
        (r#"(memory (export "memory") 1)"#, "does not export \"leasehold_call_v1\""),
        (
            r#"(func (export "leasehold_call_v2") (param i32))"#,
            "\"leasehold_call_v2\" is of an ABI",
        ),
        (r#"(func (export "leasehold_call_v1"))"#, "must have the type (func (param i32))"),
        (call, "does not export its memory"),
        (r#"(import "wasi_snapshot_preview1" "random_get" (func))"#, "\"random_get\" from \"wasi"),
        (r#"(import "env" "memory" (memory 1))"#, "\"memory\" from \"env\""),
        (r#"(import "leasehold_v1" "reply" (memory 1))"#, "import \"reply\" must have the type"),
        (&format!(r#"(memory (export "memory") 113) {call}"#), "initial memory"),
    ] {
        assert_error(
            validate_module(&wat::parse_str(format!("(module {fields})")).unwrap()),
            expected,
        );
    }
    assert_error(validate_module(b"#!/bin/sh"), "not a binary WebAssembly module");
    assert_error(validate_module(&vec![0; 600_000]), "build it with --release");
}

/// The instrumentation would not undo any of these.
#[test]
fn refuses_every_other_way_to_change_an_instance() {
    let (table, zeros) =
        ("(table 1 funcref) (func $f)", "(i32.const 0) (i32.const 0) (i32.const 0)");
    for (declarations, body) in [
        ("", "(i32.atomic.store (i32.const 0) (i32.const 1))"),
        ("(memory 1)", ""),
        ("", "(i32.store 1 (i32.const 0) (i32.const 0))"),
        ("(data $d \"a\")", &format!("(memory.init $d {zeros})")),
        ("(data $d (i32.const 0) \"a\")", "(data.drop $d)"),
        (table, "(table.set (i32.const 0) (ref.null func))"),
        (table, "(drop (table.grow (ref.null func) (i32.const 1)))"),
        (table, "(table.fill (i32.const 0) (ref.null func) (i32.const 1))"),
        (table, &format!("(table.copy {zeros})")),
        (&format!("{table} (elem $e func $f)"), &format!("(table.init $e {zeros})")),
        (&format!("{table} (elem $e (i32.const 0) $f)"), "(elem.drop $e)"),
        // The instrumentation gives these indexes to its own global, local and function.
        ("", "(global.set 0 (i32.const 0))"),
        ("", "(local.set 4 (i32.const 0))"),
        ("", "(call 1 (i32.const 0) (i32.const 0))"),
    ] {
        assert_error(
            validate_module(&assemble_module(declarations, body)),
            "not valid WebAssembly",
        );
    }
}

/// The validator checks each result at each target, and each parameter at each call.
#[test]
fn refuses_at_deployment_what_is_slow_to_validate_but_still_compiles_it() {
    let (values, targets) = ("i32 ".repeat(1000), "0 ".repeat(1100));
    for body in [
        format!("(block (result {values}) unreachable (br_table {targets})) unreachable"),
        format!("unreachable {}", "(block (type $wide)) ".repeat(600)) + "unreachable",
        format!("unreachable {}", "(call $wide) ".repeat(600)) + "unreachable",
        format!("unreachable {}", "(call_indirect (type $wide)) ".repeat(600)) + "unreachable",
        format!("(block (result {values}) unreachable {}) unreachable", "(br_if 0) ".repeat(1100)),
    ] {
        let declarations = format!(
            "(table 1 funcref) (type $wide (func (param {values}) (result {values})))
             (func $wide (type $wide) unreachable)"
        );
        let module = assemble_module(&declarations, &format!("return {body}"));
        assert_error(validate_module(&module), "use fewer parameters and results");
        // An earlier release may have stored it.
        leasehold_module::instrument_module(&module).unwrap();
    }
    let returns = format!("(func (result {values}) unreachable {})", "return ".repeat(1100));
    assert_error(validate_module(&assemble_module(&returns, "")), "use fewer parameters");
}

#[test]
fn bounds_the_work_of_a_compilation() {
    for (declarations, expected) in [
        (format!("(func (local {}))", "i32 ".repeat(1025)), "number of locals"),
        (format!("(func {})", "nop ".repeat(140_000)), "a function's size"),
        ("(func) ".repeat(8192), "number of functions"),
        ("(global i32 (i32.const 0)) ".repeat(257), "number of globals"),
        ("(table 1000000 funcref)".to_owned(), "table size"),
    ] {
        assert_error(validate_module(&assemble_module(&declarations, "")), expected);
    }
}

#[test]
fn refuses_relaxed_simd_whose_results_differ_between_cpus() {
    let body = "(drop (i32x4.relaxed_trunc_f32x4_s (v128.const i64x2 1 1)))";
    assert_error(validate_module(&assemble_module("", body)), "not valid WebAssembly");
}
