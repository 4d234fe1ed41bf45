use leasehold_program::{Recipients, TestMatch};

use crate::battle::{MINES, get_base};
use crate::records::Point;
use crate::{Arena, MAX_ABSENT_TICKS, MAX_TICKS, MOVE, SHIFT, SURRENDER, TRAIN};

/// Returns a match before its first tick, with a stake of 10 in each seat.
fn create_match(names: [&str; 2], sword_owner: &str) -> TestMatch<Arena> {
    let [first, second] =
        names.map(|name| [&10u64.to_le_bytes(), &[0; 2][..], name.as_bytes()].concat());
    TestMatch::new([
        ("m/game", None),
        ("m/seat/1", Some(&first[..])),
        ("m/seat/2", Some(&second[..])),
        ("arena/sword", Some(sword_owner.as_bytes())),
    ])
    .with_prefixes(&["m/"])
}

fn start_match(names: [&str; 2], sword_owner: &str) -> TestMatch<Arena> {
    let mut game = create_match(names, sword_owner);
    game.run_tick().unwrap();
    game
}

fn send_army(game: &mut TestMatch<Arena>, slot: u8, Point { x, y }: Point) {
    game.send_input(slot, &[&[MOVE], &x.to_le_bytes()[..], &y.to_le_bytes()].concat()).unwrap();
}

/// Returns the number of ticks.
fn play_to_end(game: &mut TestMatch<Arena>) -> u16 {
    (1..=MAX_TICKS).find(|_| game.run_tick().is_ok() && game.get_result().is_some()).unwrap()
}

#[test]
fn the_winner_gets_the_stakes_without_the_rake() {
    let mut game = start_match(["ann", "bob"], "shop");
    game.send_input(1, &[SURRENDER]).unwrap();
    assert_eq!(play_to_end(&mut game), 1);
    assert_eq!(game.get_result(), Some(&b"bob"[..]));
    assert_eq!(game.list_credits(), [("arena/wallet/bob", 9), ("arena/wallet/house", 1)].repeat(2));
}

#[test]
fn a_draw_returns_the_stakes() {
    let mut game = start_match(["ann", "bob"], "shop");
    assert_eq!(play_to_end(&mut game), MAX_TICKS - 1);
    assert_eq!(game.list_credits(), [("arena/wallet/ann", 10), ("arena/wallet/bob", 10)]);
}

#[test]
fn the_bot_defeats_an_idle_player() {
    let mut game = start_match(["ann", "house"], "shop");
    assert!(play_to_end(&mut game) < MAX_TICKS);
    assert_eq!(game.get_result(), Some(&b"house"[..]));
}

#[test]
fn the_sword_decides_between_equal_armies() {
    for owner in ["ann", "bob"] {
        let mut game = start_match(["ann", "bob"], owner);
        send_army(&mut game, 1, get_base(2));
        send_army(&mut game, 2, get_base(1));
        play_to_end(&mut game);
        assert_eq!(game.get_result(), Some(owner.as_bytes()));
    }
}

#[test]
fn an_army_takes_a_mine() {
    let mut game = start_match(["ann", "bob"], "shop");
    send_army(&mut game, 2, MINES[4]);
    (0..60).for_each(|_| game.run_tick().unwrap());
    assert_eq!(game.get_value("m/game").unwrap()[3..], [0, 0, 0, 0, 2]);
}

#[test]
fn an_enemy_is_visible_only_within_the_sight_range() {
    let mut game = start_match(["ann", "bob"], "shop");
    send_army(&mut game, 2, get_base(1));
    (0..40).for_each(|_| game.run_tick().unwrap());
    assert_eq!(game.get_value("m/army/1/enemies"), Some(&[][..]));
    (0..45).for_each(|_| game.run_tick().unwrap());
    let first_unit = game.get_value("m/army/2/unit/1").unwrap();
    assert!(game.get_value("m/army/1/enemies").unwrap().starts_with(first_unit));
}

#[test]
fn a_shifted_target_stays_in_the_field() {
    let mut game = start_match(["ann", "bob"], "shop");
    send_army(&mut game, 1, Point { x: 10, y: 690 });
    game.send_input(1, &[SHIFT, (-50i8).cast_unsigned(), 50]).unwrap();
    let target = [0u16.to_le_bytes(), 700u16.to_le_bytes()].concat();
    assert_eq!(game.get_value("m/army/1/orders").unwrap()[2..6], target);
}

#[test]
fn refuses_the_commands_that_a_slot_may_not_send() {
    let mut game = create_match(["ann", "bob"], "shop");
    assert!(game.send_input(1, &[SURRENDER]).is_err());
    game.run_tick().unwrap();
    for (slot, input) in [(0, &[SURRENDER][..]), (3, &[SURRENDER]), (1, &[TRAIN, 2]), (1, &[])] {
        assert!(game.send_input(slot, input).is_err(), "slot {slot}: {input:?}");
    }
}

#[test]
fn a_player_forfeits_only_after_one_long_absence() {
    let mut game = start_match(["ann", "bob"], "shop");
    game.connect_slot(1).unwrap();
    game.disconnect_slot(1).unwrap();
    (1..MAX_ABSENT_TICKS).for_each(|_| game.run_tick().unwrap());
    game.connect_slot(1).unwrap();
    game.disconnect_slot(1).unwrap();
    assert_eq!(play_to_end(&mut game), MAX_ABSENT_TICKS);
    assert_eq!(game.get_result(), Some(&b"bob"[..]));
    let expected = (Recipients::EVERYONE, b"ann stayed away, and forfeits.".to_vec());
    assert_eq!(game.take_messages(), [expected]);
}
