//! A race: the player on slot `n` owns record `n`. An input rolls a die, and each tick pulls every
//! runner back by one step.

use leasehold_program::{Context, Program, Result, Tick, export_program};

const GOAL: u8 = 20;

struct Race;
export_program!(Race);

impl Program for Race {
    fn handle_input(context: &mut Context, slot: u8, input: &[u8]) -> Result {
        let index = usize::from(slot);
        if input != b"roll" || index >= context.count_records() {
            return Err("expected the input \"roll\" from a runner's slot".into());
        }
        let roll = 1 + (context.draw_random() % 6) as u8;
        let position = context.get_value(index).map_or(0, |value| value[0]) + roll;
        context.set_value(index, [position]);
        context.reply(format!("rolled {roll}, now at {position}").as_bytes());
        if position >= GOAL {
            context.finish(context.get_key(index).as_bytes());
        }
        Ok(())
    }

    fn handle_tick(context: &mut Context, _: Tick) -> Result {
        for value in context.iterate_values_mut().flatten() {
            value[0] = value[0].saturating_sub(1);
        }
        Ok(())
    }
}

#[test]
fn finishes_with_the_key_of_the_winner() {
    let mut race = leasehold_program::TestMatch::<Race>::new([("ann", None), ("bob", None)]);
    assert!(race.send_input(1, b"teleport").is_err());
    while race.get_result().is_none() {
        race.run_tick().unwrap();
        race.send_input(1, b"roll").unwrap();
    }
    assert_eq!((race.get_result(), race.get_value("ann")), (Some(&b"bob"[..]), None));
}
