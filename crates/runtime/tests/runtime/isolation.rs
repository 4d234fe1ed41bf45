use crate::{Match, assemble_module, assert_error, compile_text};

const SECRET: &[u8] = b"the other match's secret";

#[test]
fn stops_a_call_at_each_limit_and_changes_nothing() {
    let log = r#"(import "leasehold_v1" "log_message" (func $log (param i32 i32)))"#;
    let point_all_records = "(loop $next
        (i64.store offset=48 (i32.add (local.get $frame) (local.get $index)) (i64.const 0x1000000000000))
        (br_if $next (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 8))) (i32.const 800))))";
    for (declarations, body, expected) in [
        ("", "(loop $again (br $again))", "units of fuel"),
        ("(func $recurse (call $recurse))", "(call $recurse)", "call stack exhausted"),
        (
            "",
            "(loop $again (memory.fill (i32.const 0) (i32.const 1) (i32.const 8000000)) (br $again))",
            "units of fuel",
        ),
        (
            "(func $fill (param i32) (memory.fill (local.get 0) (i32.const 1) (i32.const 1))
               (call $fill (i32.add (local.get 0) (i32.const 512))))",
            "(call $fill (i32.const 0))",
            "call stack exhausted",
        ),
        ("", "(i32.store (i32.const 0x7ffffe) (i32.const -1))", "out of bounds"),
        ("", "(i32.store offset=0xffffffff (i32.const 5) (i32.const -1))", "out of bounds"),
        // If these addresses wrapped, they would reach the marks and the fuel.
        ("", "(i64.store (i32.const 0xffff0080) (i64.const 1))", "out of bounds"),
        ("", "(i64.store offset=0xffff0080 (i32.const 0) (i64.const 1))", "out of bounds"),
        ("", "(i64.store (local.get $value) (i64.load (i32.const 0xffff0080)))", "out of bounds"),
        ("", "(memory.fill (i32.const 0xffff0000) (i32.const 0) (i32.const 200))", "out of bounds"),
        ("", "(memory.copy (i32.const 0) (i32.const 0xffff0000) (i32.const 200))", "out of bounds"),
        // The marks of these would be in the guest's memory.
        ("", "(i32.store (i32.const 0x900000) (i32.const 1))", "out of bounds"),
        ("", "(memory.fill (i32.const 0x7fff00) (i32.const 1) (i32.const 9000))", "out of bounds"),
        ("", "(memory.fill (i32.const 16) (i32.const 1) (i32.const -1))", "units of fuel"),
        (
            log,
            "(loop $again (call $log (i32.const 0) (i32.const 60000)) (br $again))",
            "units of fuel",
        ),
        (log, "(call $log (i32.const -1) (i32.const 2))", "outside the memory"),
        ("", "(i32.store offset=52 (local.get $frame) (i32.const 70000))", "the value's size"),
        ("", "(i32.store offset=48 (local.get $frame) (i32.const -4))", "outside the memory"),
        ("", point_all_records, "the operations' size"),
    ] {
        let body = format!(
            "(i32.store8 (local.get $value) (i32.const 1)) (if (local.get $input) (then {body}))"
        );
        let (mut program, mut game) =
            (compile_text(declarations, &body), Match::new([Some([0; 8]); 100]));
        let initial_memory = program.get_memory().to_vec();
        assert_error(game.send_input(&mut program, &[1]), expected);
        assert!(game.output.log_lines.len() <= 8);
        assert!(program.get_memory() == initial_memory, "{body}");
        game.send_input(&mut program, &[0]).unwrap();
        assert_eq!(game.records.get_value(0).unwrap()[0], 1);
    }
}

#[test]
fn limits_memory_growth_and_resets_it() {
    let body = "(i32.store8 (local.get $value) (memory.size))
        (loop $again (br_if $again (i32.ne (memory.grow (i32.const 1)) (i32.const -1))))
        (i32.store8 offset=1 (local.get $value) (memory.size))
        (i32.store8 offset=2 (local.get $value) (memory.grow (i32.const -1)))";
    let mut program = compile_text("", body);
    for _ in 0..2 {
        let mut game = Match::new([Some([0; 3])]);
        game.send_input(&mut program, &[]).unwrap();
        assert_eq!(game.records.get_value(0).unwrap(), [2, 112, 255]);
    }
}

#[test]
fn leaves_nothing_of_one_match_for_the_next() {
    let declarations = r#"(import "leasehold_v1" "get_key" (func $get_key (param i32 i32) (result i32)))
        (global $saved (mut i64) (i64.const 0)) (data (i32.const 250) "static data")
        (func $start (global.set $saved (i64.const 5)) (i32.store (i32.const 90000) (i32.const 9)))
        (start $start)"#;
    let body = "(if (i64.ne (global.get $saved) (i64.const 5)) (then unreachable))
        (global.set $saved (i64.load (local.get $value)))
        (i64.store (i32.const 65535) (global.get $saved))
        (memory.copy (i32.const 245) (local.get $value) (i32.const 20))
        (memory.copy (i32.const 0x7fffec) (local.get $value) (i32.const 20))
        (drop (call $get_key (i32.const 0) (i32.const 89999)))
        (if (local.get $input) (then (drop (i32.div_u (i32.const 1) (i32.const 0)))))";
    let mut program = compile_text(declarations, body);
    let initial_memory = program.get_memory().to_vec();
    assert_eq!((&initial_memory[250..256], initial_memory[90000]), (&b"static"[..], 9));
    let mut game = Match::new([Some(SECRET); 500]);
    game.send_input(&mut program, &[0]).unwrap();
    assert!(program.get_memory() == initial_memory);
    assert_error(game.send_input(&mut program, &[1]), "divide by zero");
    assert!(program.get_memory() == initial_memory);
    game.send_input(&mut program, &[0]).unwrap();
}

#[test]
fn limits_the_start_function() {
    let reply = r#"(import "leasehold_v1" "reply" (func $reply (param i32 i32)))"#;
    for (start, expected) in [
        ("(loop $again (br $again))", "units of fuel"),
        ("(call $reply (i32.const 0) (i32.const 1))", "may call no import"),
    ] {
        let module = assemble_module(&format!("{reply} (func $start {start}) (start $start)"), "");
        assert_error(leasehold_runtime::Program::compile(&module), expected);
    }
}

/// Each loop moves 1,000 values per iteration with a few instructions.
#[test]
fn charges_fuel_for_the_values_that_a_branch_or_a_call_moves() {
    let (values, zeros) = ("i32 ".repeat(1000), "(local.get $input) ".repeat(1000));
    let repeat = "(br_if $again (local.tee $index (i32.sub (local.get $index) (i32.const 1))))";
    let rotation: String =
        (0..999).map(|it| format!("(local.set {it} (local.get {}))", it + 1)).collect();
    let declarations = format!(
        "(type $wide (func (param {values}) (result {values})))
         (func $pass (type $wide) {})
         (func $rotate (param $index i32) (local {values})
           (loop $again (if (i32.eqz (local.get $index)) (then {rotation})) {repeat}))",
        "(local.get 0) ".repeat(1000)
    );
    for (body, min_fuel) in [
        (format!("{zeros} (loop $again (type $wide) {repeat}) return"), 250),
        (format!("{zeros} (loop $again (type $wide) (call $pass) {repeat}) return"), 1750),
        ("(call $rotate (local.get $index))".to_owned(), 480),
    ] {
        let body = format!("(local.set $index (i32.const 200)) {body}");
        let mut game = Match::new([Some([0])]);
        game.send_input(&mut compile_text(&declarations, &body), &[]).unwrap();
        assert!(
            game.output.fuel > 200 * min_fuel,
            "{} is not above 200 * {min_fuel}",
            game.output.fuel
        );
    }
}

#[test]
fn names_the_cause_the_location_and_the_remedy_of_a_trap() {
    let declarations = "(func $_ZN4game4spin17h0123456789abcdefE (loop $again (br $again)))
        (func $step (call $_ZN4game4spin17h0123456789abcdefE))
        (func $_ZN3std5abort17h0123456789abcdefE unreachable)
        (func $allocate (if (i32.lt_s (memory.grow (i32.const 128)) (i32.const 0))
          (then (call $_ZN3std5abort17h0123456789abcdefE))))";
    for (body, expected) in [
        (
            "(call $step)",
            "units of fuel, in game::spin, called by step, called by function 4. End the loop",
        ),
        ("(call $allocate)", "could not grow beyond 7 MiB or its declared maximum, in allocate"),
    ] {
        let body = format!("(if (local.get $input) (then {body})) unreachable");
        let (mut program, mut game) = (compile_text(declarations, &body), Match::new([Some([0])]));
        assert_error(game.send_input(&mut program, &[1]), expected);
        assert_error(
            game.send_input(&mut program, &[0]),
            "`unreachable` instruction, in function 4. To",
        );
    }
}

/// A store with a small offset marks the block of its address operand.
#[test]
fn restores_the_widest_store_at_every_offset_from_the_end_of_a_block() {
    let format_store = |offset| {
        let address = 1024 * offset + 255;
        format!("(v128.store offset={offset} (i32.const {address}) (v128.const i64x2 -1 -1))")
    };
    let mut program = compile_text("", &String::from_iter((0..300).map(format_store)));
    Match::new([Some([0])]).send_input(&mut program, &[]).unwrap();
    assert!(program.get_memory().iter().all(|&byte| byte == 0));
}
