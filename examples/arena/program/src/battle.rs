//! One tick of the battle: income, training, movement, combat, mines and visibility.

use crate::records::{MINE_COUNT, Point, Seat, Unit, World};

pub const FIELD_SIZE: Point = point(1000, 700);
/// By slot, from 1.
const BASES: [Point; 4] = [point(80, 80), point(920, 620), point(920, 80), point(80, 620)];
pub const MINES: [Point; MINE_COUNT] =
    [point(500, 350), point(500, 110), point(500, 590), point(170, 350), point(830, 350)];
pub const BASE_HEALTH: u16 = 1500;
const BASE_RANGE: u32 = 110;
const BASE_DAMAGE: u16 = 3;
const MINE_RANGE: u32 = 60;
/// A unit leaves its way for an enemy that is this close.
const PURSUIT_RANGE: u32 = 130;
/// A player sees the enemy units that are this close to its base or to one of its units.
const SIGHT_RANGE: u32 = 180;
const MAX_UNITS_PER_PLAYER: usize = 15;
/// The computer plays the seat with this name.
const BOT_NAME: &str = "house";
const BOT_ARMY_SIZE: usize = 9;

pub struct UnitKind {
    cost: u16,
    health: u16,
    range: u32,
    damage: u16,
    speed: u32,
}

/// The soldier and the archer.
pub const UNIT_KINDS: [UnitKind; 2] = [
    UnitKind { cost: 50, health: 100, range: 35, damage: 4, speed: 9 },
    UnitKind { cost: 50, health: 50, range: 120, damage: 3, speed: 6 },
];

const fn point(x: u16, y: u16) -> Point {
    Point { x, y }
}

pub fn get_base(slot: u8) -> Point {
    BASES[usize::from(slot - 1)]
}

fn measure_distance(from: Point, to: Point) -> u32 {
    (u32::from(from.x.abs_diff(to.x)).pow(2) + u32::from(from.y.abs_diff(to.y)).pow(2)).isqrt()
}

fn move_toward(from: Point, to: Point, speed: u32) -> Point {
    let distance = measure_distance(from, to).max(speed) as i32;
    let step = |from: u16, to: u16| {
        (i32::from(from) + (i32::from(to) - i32::from(from)) * speed as i32 / distance) as u16
    };
    point(step(from.x, to.x), step(from.y, to.y))
}

pub fn list_visible_enemies<'a>(world: &'a World, seat: &Seat) -> impl Iterator<Item = &'a Unit> {
    let slot = seat.slot;
    let living_units = || world.units.iter().filter(|unit| unit.health > 0);
    let viewpoints: Vec<Point> = (living_units().filter(|unit| unit.slot == slot))
        .map(|unit| unit.position)
        .chain((seat.health > 0).then(|| get_base(slot)))
        .collect();
    living_units().filter(move |unit| {
        unit.slot != slot
            && viewpoints.iter().any(|&point| measure_distance(point, unit.position) <= SIGHT_RANGE)
    })
}

/// A late joiner's base has the health of the weakest one, so a join at the last tick wins nothing.
fn prepare_new_seats(world: &mut World) {
    let healths = world.seats.iter().map(|seat| seat.health).filter(|&health| health > 0);
    let health = healths.min().unwrap_or(BASE_HEALTH);
    for seat in world.seats.iter_mut().filter(|seat| !seat.has_army) {
        (seat.has_army, seat.health, seat.gold) = (true, health, 2 * UNIT_KINDS[0].cost);
        seat.target = move_toward(get_base(seat.slot), MINES[0], 90);
    }
}

pub fn advance_battle(world: &mut World) {
    prepare_new_seats(world);
    for index in 0..world.seats.len() {
        if world.seats[index].health > 0 {
            train_unit(world, index);
            if world.seats[index].name == BOT_NAME {
                command_bot(world, index);
            }
        }
    }
    fight(world);
    for (mine, slot) in MINES.into_iter().zip(&mut world.mine_slots) {
        let mut near =
            world.units.iter().filter(|unit| measure_distance(unit.position, mine) < MINE_RANGE);
        if let Some(first) = near.next()
            && near.all(|unit| unit.slot == first.slot)
        {
            *slot = first.slot;
        }
    }
}

fn count_units(world: &World, slot: u8) -> usize {
    world.units.iter().filter(|unit| unit.slot == slot).count()
}

fn train_unit(world: &mut World, index: usize) {
    let has_room = count_units(world, world.seats[index].slot) < MAX_UNITS_PER_PLAYER;
    let Seat { slot, gold, unit_kind, last_unit_id, .. } = &mut world.seats[index];
    *gold += 1 + world.mine_slots.iter().filter(|&owner| owner == slot).count() as u16;
    let kind = &UNIT_KINDS[usize::from(*unit_kind)];
    if has_room && *gold >= kind.cost {
        *gold -= kind.cost;
        *last_unit_id += 1;
        world.units.push(Unit {
            index: None,
            id: *last_unit_id,
            slot: *slot,
            kind: *unit_kind,
            position: get_base(*slot),
            health: kind.health,
        });
    }
}

/// It takes the two nearest mines, and attacks once it has an army.
fn command_bot(world: &mut World, index: usize) {
    let slot = world.seats[index].slot;
    let find_nearest = |points: &mut dyn Iterator<Item = Point>| {
        points.min_by_key(|&point| measure_distance(point, get_base(slot)))
    };
    let enemies = world.seats.iter().filter(|seat| seat.slot != slot && seat.health > 0);
    let free_mines = MINES.into_iter().zip(world.mine_slots).filter(|&(_, owner)| owner != slot);
    let target = if count_units(world, slot) >= BOT_ARMY_SIZE {
        find_nearest(&mut enemies.map(|seat| get_base(seat.slot)))
    } else if free_mines.clone().count() > MINE_COUNT - 2 {
        find_nearest(&mut free_mines.map(|(mine, _)| mine))
    } else {
        None
    };
    let seat = &mut world.seats[index];
    seat.target = target.unwrap_or(seat.target);
    seat.unit_kind = (world.tick / 100 % 2) as u8;
}

/// Everyone acts on the positions at the start of the tick, so no slot strikes first.
fn fight(world: &mut World) {
    let living_seats = || world.seats.iter().filter(|seat| seat.health > 0);
    // The units, and then the bases.
    let targets: Vec<(u8, Point)> = (world.units.iter().map(|unit| (unit.slot, unit.position)))
        .chain(living_seats().map(|seat| (seat.slot, get_base(seat.slot))))
        .collect();
    let find_enemy = |slot: u8, position: Point| {
        let enemies = targets.iter().enumerate().filter(|(_, target)| target.0 != slot);
        enemies.map(|(index, target)| (measure_distance(position, target.1), index)).min()
    };
    let mut damages = vec![0u16; targets.len()];
    for seat in living_seats() {
        if let Some((..=BASE_RANGE, index)) = find_enemy(seat.slot, get_base(seat.slot)) {
            damages[index] += BASE_DAMAGE;
        }
    }
    for unit in &mut world.units {
        let Some(seat) = living_seats().find(|seat| seat.slot == unit.slot) else {
            unit.health = 0;
            continue;
        };
        let kind = &UNIT_KINDS[usize::from(unit.kind)];
        let destination = match find_enemy(unit.slot, unit.position) {
            Some((distance, index)) if distance <= kind.range => {
                damages[index] +=
                    kind.damage + u16::from(world.sword_owner == seat.name.as_bytes());
                continue;
            }
            Some((..=PURSUIT_RANGE, index)) => targets[index].1,
            _ => find_formation_position(seat.target, unit.id),
        };
        unit.position = move_toward(unit.position, destination, kind.speed);
    }
    let base_healths =
        world.seats.iter_mut().map(|seat| &mut seat.health).filter(|health| **health > 0);
    let healths = world.units.iter_mut().map(|unit| &mut unit.health).chain(base_healths);
    healths.zip(damages).for_each(|(health, damage)| *health = health.saturating_sub(damage));
}

/// Spreads an army over a grid of 4 by 4 around its target.
fn find_formation_position(target: Point, id: u16) -> Point {
    const SPACING: u16 = 22;
    let shift = |center: u16, cell: u16| (center + cell * SPACING).saturating_sub(3 * SPACING / 2);
    point(shift(target.x, id % 4).min(FIELD_SIZE.x), shift(target.y, id / 4 % 4).min(FIELD_SIZE.y))
}
