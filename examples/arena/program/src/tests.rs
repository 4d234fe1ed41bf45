use leasehold_program::TestMatch;

use crate::battle::{MINES, get_base};
use crate::records::Point;
use crate::{Arena, MAX_TICKS, MOVE, SERVER_SLOT, START, SURRENDER, TRAIN};

/// Returns a match in its lobby, with a stake of 10 in each seat.
fn create_match(names: [&str; 2], sword_owner: &str) -> TestMatch<Arena> {
    let [first, second] =
        names.map(|name| [&10u64.to_le_bytes(), &[0; 9][..], name.as_bytes()].concat());
    TestMatch::new([
        ("m/game", None),
        ("m/seat/1", Some(&first[..])),
        ("m/seat/2", Some(&second[..])),
        ("arena/sword", Some(sword_owner.as_bytes())),
    ])
}

fn start_match(names: [&str; 2], sword_owner: &str) -> TestMatch<Arena> {
    let mut game = create_match(names, sword_owner);
    game.send_input(SERVER_SLOT, &[START]).unwrap();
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
    assert_eq!(play_to_end(&mut game), MAX_TICKS);
    assert_eq!(game.list_credits(), [("arena/wallet/ann", 10), ("arena/wallet/bob", 10)]);
    assert_eq!(game.get_value("m/unit/1"), None);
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
    assert_eq!(game.get_value("m/game").unwrap()[5..], [0, 0, 0, 0, 2]);
}

#[test]
fn refuses_the_commands_that_a_slot_may_not_send() {
    let mut game = create_match(["ann", "bob"], "shop");
    assert!(game.send_input(1, &[START]).is_err());
    assert!(game.send_input(1, &[SURRENDER]).is_err());
    game.send_input(SERVER_SLOT, &[START]).unwrap();
    for (slot, input) in
        [(SERVER_SLOT, &[START][..]), (3, &[SURRENDER]), (1, &[TRAIN, 2]), (1, &[])]
    {
        assert!(game.send_input(slot, input).is_err(), "slot {slot}: {input:?}");
    }
}
