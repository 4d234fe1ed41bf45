//! Units of two teams move, find the nearest enemy in range, and damage it.
//!
//! The first `MAX_UNITS` records of at least `UNIT_BYTES` are units, and alternate between the
//! teams. Any bytes are a valid unit. Integers are little-endian.
//!
//! | Offset | Field |
//! |---|---|
//! | 0, 2 | Position: x and y |
//! | 4 | Health |
//! | 6 | One byte: the target's index in its team, or 255 |
//! | 7 | One byte: the deaths, modulo 256 |
//! | 8, 10 | Destination: x and y |

pub const MAX_UNITS: usize = 64;
pub const UNIT_BYTES: usize = 12;
/// An input selects a unit with one byte, and gives its destination.
pub const INPUT_BYTES: usize = 5;

const TEAM_SIZE: usize = MAX_UNITS / 2;
const SPEED: i32 = 96;
/// Distances are measured in cells, so that a squared one and an index fit 32 bits.
const CELL_BITS: u32 = 4;
const RANGE_CELLS: u32 = 512;
const INDEX_BITS: u32 = TEAM_SIZE.ilog2();
const OUT_OF_RANGE: u32 = (RANGE_CELLS * RANGE_CELLS + 1) << INDEX_BITS;
const DAMAGE: u16 = 25;
const FULL_HEALTH: u16 = 1000;

type Unit = [u8; UNIT_BYTES];

pub fn apply_tick<'a>(records: impl Iterator<Item = &'a mut [u8]>) {
    let mut units = [const { None }; MAX_UNITS];
    let ([mut columns, mut rows], mut unit_count) = ([[[0; TEAM_SIZE]; 2]; 2], 0);
    for unit in iterate_units(records) {
        let (x, y) = move_unit(unit);
        columns[unit_count % 2][unit_count / 2] = x >> CELL_BITS;
        rows[unit_count % 2][unit_count / 2] = y >> CELL_BITS;
        units[unit_count] = Some(unit);
        unit_count += 1;
    }
    // The least of (squared distance, index) per unit. One pass over the pairs serves both teams.
    let mut nearest = [[OUT_OF_RANGE; TEAM_SIZE]; 2];
    for index in 0..unit_count.div_ceil(2) {
        let mut least = OUT_OF_RANGE;
        // This loop has no branch, so the compiler vectorizes it.
        for enemy_index in 0..(unit_count / 2).min(TEAM_SIZE) {
            let (x, y) = (
                columns[0][index] - columns[1][enemy_index],
                rows[0][index] - rows[1][enemy_index],
            );
            let distance = ((x * x + y * y) as u32) << INDEX_BITS;
            least = least.min(distance | enemy_index as u32);
            nearest[1][enemy_index] = nearest[1][enemy_index].min(distance | index as u32);
        }
        nearest[0][index] = least;
    }
    for index in 0..unit_count {
        let nearest = nearest[index % 2][index / 2];
        let target = (nearest < OUT_OF_RANGE).then_some(nearest as usize % TEAM_SIZE);
        if let Some(unit) = &mut units[index] {
            unit[6] = target.map_or(u8::MAX, |target| target as u8);
        }
        if let Some(enemy) = target.and_then(|target| units[2 * target + 1 - index % 2].as_mut()) {
            damage_unit(enemy);
        }
    }
}

pub fn apply_input<'a>(
    records: impl Iterator<Item = &'a mut [u8]>,
    slot: u8,
    input: &[u8],
) -> Result<(), &'static str> {
    let &[selector, ref destination @ ..] =
        <&[u8; INPUT_BYTES]>::try_from(input).map_err(|_| "an input has 5 bytes")?;
    let (mut units, mut unit_count) = ([const { None }; MAX_UNITS], 0);
    for unit in iterate_units(records) {
        units[unit_count] = Some(unit);
        unit_count += 1;
    }
    let index = (usize::from(selector) + usize::from(slot)).checked_rem(unit_count);
    let unit = index.and_then(|index| units[index].take()).ok_or("the match has no unit")?;
    unit[8..].copy_from_slice(destination);
    Ok(())
}

fn iterate_units<'a>(
    records: impl Iterator<Item = &'a mut [u8]>,
) -> impl Iterator<Item = &'a mut Unit> {
    records.filter_map(<[u8]>::first_chunk_mut).take(MAX_UNITS)
}

/// Returns the new position. A unit that arrives derives its next destination from this one.
#[inline]
fn move_unit(unit: &mut Unit) -> (i32, i32) {
    let [x, y, goal_x, goal_y] = [0, 2, 8, 10].map(|offset| i32::from(read_field(unit, offset)));
    let (x, y) = (x + (goal_x - x).clamp(-SPEED, SPEED), y + (goal_y - y).clamp(-SPEED, SPEED));
    let position = (x | y << 16) as u32;
    unit[..4].copy_from_slice(&position.to_le_bytes());
    if (x, y) == (goal_x, goal_y) {
        let destination = position.wrapping_mul(0x9e37_79b1).wrapping_add(0x7f4a_7c15);
        unit[8..].copy_from_slice(&destination.rotate_left(13).to_le_bytes());
    }
    (x, y)
}

/// A unit that dies returns with full health, so a match never ends.
#[inline]
fn damage_unit(unit: &mut Unit) {
    let health = read_field(unit, 4).checked_sub(DAMAGE).unwrap_or_else(|| {
        unit[7] = unit[7].wrapping_add(1);
        FULL_HEALTH
    });
    unit[4..6].copy_from_slice(&health.to_le_bytes());
}

#[inline]
fn read_field(unit: &Unit, offset: usize) -> u16 {
    u16::from_le_bytes([unit[offset], unit[offset + 1]])
}
