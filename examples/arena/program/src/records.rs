//! The layout of a match's records. `src/records.ts` reads the same one. Integers are little-endian.
//!
//! | Key | Value |
//! |---|---|
//! | `PREFIX/game` | The phase, the tick (u16), the last unit ID (u16), and each mine's slot or 0 |
//! | `PREFIX/seat/SLOT` | The stake (u64), health, gold and target (u16 each), unit kind, and name |
//! | `PREFIX/unit/ID` | The slot, the kind, the position and the health (u16 each) |
//! | `arena/sword` | Its owner's name. It is in the match only if that player is. |

use leasehold_program::{Context, Result};

pub const MINE_COUNT: usize = 5;
const SWORD_KEY: &str = "arena/sword";
/// The game server lists this key first.
const GAME_INDEX: usize = 0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Lobby,
    Battle,
    Finished,
}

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
    /// Of the base. It is 0 before the battle, and after the player's defeat.
    pub health: u16,
    pub gold: u16,
    /// Where the player's units go.
    pub target: Point,
    /// What the base trains.
    pub unit_kind: u8,
    pub name: String,
}

pub struct Unit {
    /// The record's index in the context, or `None` for a new unit.
    pub index: Option<usize>,
    pub id: u16,
    pub slot: u8,
    pub kind: u8,
    pub position: Point,
    /// At 0 the record is deleted.
    pub health: u16,
}

pub struct World {
    pub phase: Phase,
    pub tick: u16,
    pub last_unit_id: u16,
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

impl World {
    pub fn load(context: &Context) -> Result<Self> {
        let mut game = Reader(context.get_value(GAME_INDEX).unwrap_or_default());
        let mut world = Self {
            phase: [Phase::Lobby, Phase::Battle, Phase::Finished][usize::from(game.read_u8())],
            tick: game.read_u16(),
            last_unit_id: game.read_u16(),
            mine_slots: game.read_array(),
            seats: Vec::new(),
            units: Vec::new(),
            sword_owner: Vec::new(),
        };
        for index in GAME_INDEX + 1..context.count_records() {
            let Some(value) = context.get_value(index) else { continue };
            let (key, mut reader) = (context.get_key(index), Reader(value));
            if let Some((_, slot)) = key.split_once("/seat/") {
                world.seats.push(Seat {
                    index,
                    slot: slot.parse().map_err(|_| "a seat's key does not end with a slot")?,
                    stake: u64::from_le_bytes(reader.read_array()),
                    health: reader.read_u16(),
                    gold: reader.read_u16(),
                    target: reader.read_point(),
                    unit_kind: reader.read_u8(),
                    name: String::from_utf8_lossy(reader.0).into_owned(),
                });
            } else if let Some((_, id)) = key.split_once("/unit/") {
                world.units.push(Unit {
                    index: Some(index),
                    id: id.parse().map_err(|_| "a unit's key does not end with an ID")?,
                    slot: reader.read_u8(),
                    kind: reader.read_u8(),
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
        let counters = encode_words(&[self.tick, self.last_unit_id]);
        context
            .set_value(GAME_INDEX, [&[self.phase as u8], &counters[..], &self.mine_slots].concat());
        for seat in &self.seats {
            let words = encode_words(&[seat.health, seat.gold, seat.target.x, seat.target.y]);
            let fields =
                [&seat.stake.to_le_bytes(), &words[..], &[seat.unit_kind], seat.name.as_bytes()];
            context.set_value(seat.index, fields.concat());
        }
        for unit in &self.units {
            let words = encode_words(&[unit.position.x, unit.position.y, unit.health]);
            let value = [&[unit.slot, unit.kind], &words[..]].concat();
            match (unit.index, unit.health) {
                (Some(index), 0) => context.delete_value(index),
                (Some(index), _) => context.set_value(index, value),
                (None, 0) => {}
                (None, _) => {
                    let game_key = context.get_key(GAME_INDEX);
                    let key = format!("{}unit/{}", game_key.trim_end_matches("game"), unit.id);
                    context.create_record(&key, &value);
                }
            }
        }
    }
}
