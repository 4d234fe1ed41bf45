//! `TestMatch` refuses what an executor refuses.

use leasehold_program::{Context, Program, Recipients, Result, TestMatch};

struct Commands;

impl Program for Commands {
    fn handle_input(context: &mut Context, _: u8, input: &[u8]) -> Result {
        context.set_value(0, *b"changed");
        match &str::from_utf8(input).unwrap().split(' ').collect::<Vec<_>>()[..] {
            ["create", key] => context.create_record(key, b"1"),
            ["fill", count, length] => (0..count.parse().unwrap()).for_each(|index: usize| {
                context.create_record(&format!("unit/{index}"), &vec![0; length.parse().unwrap()]);
            }),
            ["grow"] => context.set_value(1, vec![0; 65_537]),
            ["release", key] => context.release_key(context.find_key(key).unwrap()),
            ["reply"] => context.reply(&[0; 16_385]),
            ["finish"] => context.finish(&[0; 257]),
            ["credit", target] => context.add_credit(1, target, 1),
            ["pay", target, amount] => {
                context.add_credit(1, target, amount.parse().unwrap());
                context.finish(b"");
            }
            _ => {}
        }
        Ok(())
    }
}

struct Widened;

impl Program for Widened {
    fn handle_input(context: &mut Context, _: u8, _: &[u8]) -> Result {
        context.reply(b"new");
        Ok(())
    }

    fn handle_upgrade(context: &mut Context) -> Result {
        let value = [context.get_value(0).ok_or("the state is absent")?, b"!"].concat();
        context.set_value(0, value);
        Ok(())
    }
}

fn create_match() -> TestMatch<Commands> {
    let balance = 5_u64.to_le_bytes();
    TestMatch::new([
        ("state", None),
        ("pool", Some(&balance[..])),
        ("item", None),
        ("unit/a", None),
    ])
    .with_prefixes(&["unit/"])
    .with_temporary_prefix("unit/temporary/", false)
    .with_refund_sources(&["pool"])
    .with_write_permissions(&["wallet/", "unit/"])
}

#[test]
fn refuses_a_call_that_an_executor_refuses_and_changes_nothing() {
    let long_input = "x".repeat(16_385);
    for (slot, input, expected) in [
        (0, "create other/1", "\"other/1\""),
        (0, "create ", "key"),
        (0, "fill 1021 1", "the number of records"),
        (0, "fill 1 65537", "the value's size"),
        (0, "fill 8 65536", "the total size of the records"),
        (0, "grow", "the value's size"),
        (0, "release unit/a", "owns its prefix"),
        (0, "release pool", "a refund is paid from it"),
        (0, "reply", "the reply's size"),
        (0, "finish", "the result's size"),
        (0, "credit wallet/ann", "finish"),
        (0, "pay wallet/ann 6", "\"pool\""),
        (0, "pay bank/ann 1", "\"bank/ann\""),
        (0, "pay unit/temporary/1 1", "temporary prefix"),
        (0, &long_input, "the input's size"),
        (64, "", "the slot"),
    ] {
        let mut game = create_match();
        let message = game.send_input(slot, input.as_bytes()).expect_err(input);
        assert!(message.contains(expected), "{input}: {message}");
        assert_eq!((game.get_value("state"), game.get_result()), (None, None), "{input}");
    }
}

#[test]
fn applies_created_records_releases_and_credits() {
    let mut game = create_match();
    for input in ["fill 1020 1", "create unit/7", "release item", "create unit/x", "pay wallet/a 5"]
    {
        game.send_input(63, input.as_bytes()).expect(input);
    }
    assert_eq!(game.get_value("unit/7"), Some(&b"1"[..]));
    assert_eq!(game.get_value("pool"), Some(&[0; 8][..]));
    assert_eq!(game.list_credits(), [("wallet/a", 5)]);
}

#[test]
fn replaces_the_program_only_if_its_upgrade_succeeds() {
    let mut game = create_match();
    assert_eq!(game.replace_program::<Widened>().err().as_deref(), Some("the state is absent"));
    game.send_input(0, b"").unwrap();
    let mut game = game.replace_program::<Widened>().unwrap();
    assert_eq!(game.send_input(0, b"").unwrap(), b"new");
    let game = game.replace_program::<Commands>().unwrap();
    assert_eq!(game.get_value("state"), Some(&b"changed!"[..]));
}

struct Greeter;

impl Program for Greeter {
    fn handle_input(context: &mut Context, slot: u8, input: &[u8]) -> Result {
        context.send_message(Recipients::from_slots(&[slot]), input);
        if input == b"fail" { Err("it failed".into()) } else { Ok(()) }
    }

    fn handle_connect(context: &mut Context, slot: u8) -> Result {
        context.send_message(Recipients::OBSERVERS, &[slot, context.is_connected(slot).into()]);
        Ok(())
    }

    fn handle_disconnect(_: &mut Context, _: u8) -> Result {
        Err("it failed".into())
    }
}

#[test]
fn alternates_presence_also_after_an_error_and_keeps_the_messages_of_successful_calls() {
    let mut game = TestMatch::<Greeter>::new([("state", None)]);
    game.send_input(2, b"hello").unwrap();
    assert!(game.send_input(2, b"fail").is_err());
    assert_eq!(game.connect_slot(2).unwrap_err(), "slot 2 is connected already");
    assert_eq!(game.disconnect_slot(2).unwrap_err(), "it failed");
    game.connect_slot(2).unwrap();
    let greeting = (Recipients::OBSERVERS, vec![2, 1]);
    let echo = (Recipients { slots: 0b100, has_observers: false }, b"hello".to_vec());
    assert_eq!(game.take_messages(), [greeting.clone(), echo, greeting]);
}
