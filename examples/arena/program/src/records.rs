//! The layout of a match's records. `src/records.ts` reads the same one. Integers are little-endian.
//!
//! | Key | Value |
//! |---|---|
//! | `PREFIX/game` | Whether it has finished, the tick (u16), and each mine's slot or 0 |
//! | `PREFIX/seat/SLOT` | The stake (u64), the base's health (u16), and the name |
//! | `PREFIX/army/SLOT/orders` | The gold, target and last unit ID (u16 each), the unit kind, and the ticks of absence (u16) |
//! | `PREFIX/army/SLOT/unit/ID` | The slot, the kind, and the ID, position and health (u16 each) |
//! | `PREFIX/army/SLOT/enemies` | A copy of each enemy unit that is visible to this slot |
//! | `arena/sword` | Its owner's name. It is in the match only while that player has a base. |
//!
//! `PREFIX/army/` is private and temporary, and each player's token reads only its own slot there.

use leasehold_program::{Context, Result};

use crate::battle::list_visible_enemies;

pub const MINE_COUNT: usize = 5;
pub const SWORD_KEY: &str = "arena/sword";
/// The game server lists this key first.
const GAME_INDEX: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    pub x: u16,
    pub y: u16,
}

pub struct Seat {
    /// The record's index in the context.
    pub index: usize,
    pub slot: u8,
    /// The entry fee. The ledger returns it if the match never finishes.
    pub stake: u64,
    /// Of the base. It is 0 after the player's defeat.
    pub health: u16,
    /// False from the player's join until the next tick.
    pub has_army: bool,
    pub gold: u16,
    /// Where the player's units go.
    pub target: Point,
    pub last_unit_id: u16,
    /// What the base trains.
    pub unit_kind: u8,
    /// Counts from 1 after a disconnect. It is 0 while the player is connected.
    pub absent_ticks: u16,
    pub name: String,
}

pub struct Unit {
    /// The record's index in the context, or `None` for a new unit.
    pub index: Option<usize>,
    /// Unique within the slot.
    pub id: u16,
    pub slot: u8,
    pub kind: u8,
    pub position: Point,
    /// At 0 the record is deleted.
    pub health: u16,
}

pub struct World {
    pub is_finished: bool,
    pub tick: u16,
    pub mine_slots: [u8; MINE_COUNT],
    pub seats: Vec<Seat>,
    pub units: Vec<Unit>,
    pub sword_owner: Vec<u8>,
}

/// Takes fields from the start of a value. Beyond its end they are 0.
struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn read_array<const LENGTH: usize>(&mut self) -> [u8; LENGTH] {
        std::array::from_fn(|_| self.0.split_off_first().copied().unwrap_or(0))
    }

    fn read_u8(&mut self) -> u8 {
        u8::from_le_bytes(self.read_array())
    }

    fn read_u16(&mut self) -> u16 {
        u16::from_le_bytes(self.read_array())
    }

    fn read_point(&mut self) -> Point {
        Point { x: self.read_u16(), y: self.read_u16() }
    }
}

fn encode_words(words: &[u16]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

impl Unit {
    fn encode(&self) -> Vec<u8> {
        let words = encode_words(&[self.id, self.position.x, self.position.y, self.health]);
        [&[self.slot, self.kind], &words[..]].concat()
    }
}

/// Returns `PREFIX/army/SLOT/`.
fn get_army_prefix(context: &Context, slot: u8) -> String {
    format!("{}army/{slot}/", context.get_key(GAME_INDEX).trim_end_matches("game"))
}

fn put_record(context: &mut Context, key: &str, value: Vec<u8>) {
    match context.find_key(key) {
        Some(index) => context.set_value(index, value),
        None => context.create_record(key, &value),
    }
}

impl World {
    pub fn load(context: &Context) -> Result<Self> {
        let mut game = Reader(context.get_value(GAME_INDEX).unwrap_or_default());
        let mut world = Self {
            is_finished: game.read_u8() != 0,
            tick: game.read_u16(),
            mine_slots: game.read_array(),
            seats: Vec::new(),
            units: Vec::new(),
            sword_owner: Vec::new(),
        };
        for index in GAME_INDEX + 1..context.count_records() {
            let Some(value) = context.get_value(index) else { continue };
            let (key, mut reader) = (context.get_key(index), Reader(value));
            if let Some((_, slot)) = key.split_once("/seat/") {
                let slot = slot.parse().map_err(|_| "a seat's key does not end with a slot")?;
                let orders_index = context.find_key(&(get_army_prefix(context, slot) + "orders"));
                let orders_value = orders_index.and_then(|index| context.get_value(index));
                let mut orders = Reader(orders_value.unwrap_or_default());
                world.seats.push(Seat {
                    index,
                    slot,
                    stake: u64::from_le_bytes(reader.read_array()),
                    health: reader.read_u16(),
                    name: String::from_utf8_lossy(reader.0).into_owned(),
                    has_army: orders_value.is_some(),
                    gold: orders.read_u16(),
                    target: orders.read_point(),
                    last_unit_id: orders.read_u16(),
                    unit_kind: orders.read_u8(),
                    absent_ticks: orders.read_u16(),
                });
            } else if key.contains("/unit/") {
                world.units.push(Unit {
                    index: Some(index),
                    slot: reader.read_u8(),
                    kind: reader.read_u8(),
                    id: reader.read_u16(),
                    position: reader.read_point(),
                    health: reader.read_u16(),
                });
            } else if key == SWORD_KEY {
                world.sword_owner = value.to_vec();
            }
        }
        Ok(world)
    }

    /// The executor sends and commits only the bytes that changed.
    pub fn store(&self, context: &mut Context) {
        let fields =
            [&[u8::from(self.is_finished)], &self.tick.to_le_bytes()[..], &self.mine_slots];
        context.set_value(GAME_INDEX, fields.concat());
        for seat in self.seats.iter().filter(|seat| seat.has_army) {
            let fields =
                [&seat.stake.to_le_bytes(), &seat.health.to_le_bytes()[..], seat.name.as_bytes()];
            context.set_value(seat.index, fields.concat());
            let prefix = get_army_prefix(context, seat.slot);
            let mut orders =
                encode_words(&[seat.gold, seat.target.x, seat.target.y, seat.last_unit_id]);
            orders.push(seat.unit_kind);
            orders.extend(seat.absent_ticks.to_le_bytes());
            put_record(context, &format!("{prefix}orders"), orders);
            let enemies = list_visible_enemies(self, seat).flat_map(Unit::encode).collect();
            put_record(context, &format!("{prefix}enemies"), enemies);
        }
        for unit in &self.units {
            match (unit.index, unit.health) {
                (Some(index), 0) => context.delete_value(index),
                (Some(index), _) => context.set_value(index, unit.encode()),
                (None, 0) => {}
                (None, _) => {
                    let key = format!("{}unit/{}", get_army_prefix(context, unit.slot), unit.id);
                    context.create_record(&key, &unit.encode());
                }
            }
        }
    }
}
