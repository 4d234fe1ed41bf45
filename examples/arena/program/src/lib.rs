//! The arena's rules. The executor runs them, so players send only commands, and no game server has
//! to be alive for a match to end and pay.

mod battle;
mod records;

use battle::{FIELD_SIZE, UNIT_KINDS};
use leasehold_program::{Context, Program, Recipients, Result, Tick, export_program};
use records::{Point, SWORD_KEY, World};

/// Three minutes.
const MAX_TICKS: u16 = 1800;
/// A player who is disconnected for 30 s forfeits.
const MAX_ABSENT_TICKS: u16 = 300;
/// What the house keeps of each stake.
const RAKE: u64 = 1;
const HOUSE_WALLET: &str = "arena/wallet/house";

// The first byte of each input.
const MOVE: u8 = 0;
const SHIFT: u8 = 1;
const TRAIN: u8 = 2;
const SURRENDER: u8 = 3;

pub struct Arena;

export_program!(Arena);

impl Program for Arena {
    fn handle_input(context: &mut Context, slot: u8, input: &[u8]) -> Result {
        let mut world = World::load(context)?;
        apply_command(&mut world, slot, input)?;
        world.store(context);
        Ok(())
    }

    fn handle_tick(context: &mut Context, _: Tick) -> Result {
        let mut world = World::load(context)?;
        // The game counts its own ticks, so it pauses during a failover instead of skipping ahead.
        world.tick += 1;
        forfeit_absent_players(context, &mut world);
        battle::advance_battle(&mut world);
        let survivor_count = world.seats.iter().filter(|seat| seat.health > 0).count();
        world.is_finished = survivor_count <= 1 || world.tick >= MAX_TICKS;
        world.store(context);
        if world.is_finished {
            pay_winner(context, &world);
        } else {
            release_unused_sword(context, &world);
        }
        Ok(())
    }

    fn handle_connect(context: &mut Context, slot: u8) -> Result {
        set_absent_ticks(context, slot, 0)
    }

    /// Neither a failover nor the executor's own partition causes this, so it may start a forfeit.
    fn handle_disconnect(context: &mut Context, slot: u8) -> Result {
        set_absent_ticks(context, slot, 1)
    }
}

/// The game server's slot has no seat.
fn set_absent_ticks(context: &mut Context, slot: u8, tick_count: u16) -> Result {
    let mut world = World::load(context)?;
    if let Some(seat) = world.seats.iter_mut().find(|seat| seat.slot == slot) {
        seat.absent_ticks = tick_count;
        world.store(context);
    }
    Ok(())
}

fn forfeit_absent_players(context: &mut Context, world: &mut World) {
    for seat in world.seats.iter_mut().filter(|seat| seat.health > 0 && seat.absent_ticks > 0) {
        seat.absent_ticks += 1;
        if seat.absent_ticks > MAX_ABSENT_TICKS {
            seat.health = 0;
            let text = format!("{} stayed away, and forfeits.", seat.name);
            context.send_message(Recipients::EVERYONE, text.as_bytes());
        }
    }
}

/// A defeated player can sell the sword, or take it into another match.
fn release_unused_sword(context: &mut Context, world: &World) {
    let mut living_seats = world.seats.iter().filter(|seat| seat.health > 0);
    if let Some(index) = context.find_key(SWORD_KEY)
        && !living_seats.any(|seat| seat.name.as_bytes() == world.sword_owner)
    {
        context.release_key(index);
    }
}

fn apply_command(world: &mut World, slot: u8, input: &[u8]) -> Result {
    let seat = world.seats.iter_mut().find(|seat| seat.slot == slot && seat.health > 0);
    let seat = seat.ok_or("you have no base in this battle")?;
    match *input {
        [MOVE, x0, x1, y0, y1] => {
            seat.target =
                Point { x: u16::from_le_bytes([x0, x1]), y: u16::from_le_bytes([y0, y1]) };
        }
        [SHIFT, x, y] => {
            seat.target.x = seat.target.x.saturating_add_signed(x.cast_signed().into());
            seat.target.y = seat.target.y.saturating_add_signed(y.cast_signed().into());
        }
        [TRAIN, kind] if usize::from(kind) < UNIT_KINDS.len() => seat.unit_kind = kind,
        [SURRENDER] => seat.health = 0,
        _ => return Err("the command is unknown".into()),
    }
    seat.target = Point { x: seat.target.x.min(FIELD_SIZE.x), y: seat.target.y.min(FIELD_SIZE.y) };
    Ok(())
}

/// The healthiest base wins every stake. After a draw, each player gets their own back.
fn pay_winner(context: &mut Context, world: &World) {
    let best_health = world.seats.iter().map(|seat| seat.health).max();
    let mut leaders = world.seats.iter().filter(|seat| Some(seat.health) == best_health);
    let winner = leaders.next().filter(|_| leaders.next().is_none());
    for seat in &world.seats {
        let rake = if winner.is_some() { RAKE.min(seat.stake) } else { 0 };
        let wallet = format!("arena/wallet/{}", winner.unwrap_or(seat).name);
        for (target, amount) in [(&*wallet, seat.stake - rake), (HOUSE_WALLET, rake)] {
            if amount > 0 {
                context.add_credit(seat.index, target, amount);
            }
        }
    }
    context.finish(winner.map_or("", |seat| &seat.name).as_bytes());
}

#[cfg(test)]
mod tests;
