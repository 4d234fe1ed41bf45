//! The arena's rules. The executor runs them, so players send only commands, and no game server has
//! to be alive for a match to end and pay.

mod battle;
mod records;

use battle::{FIELD_SIZE, UNIT_KINDS};
use leasehold_program::{Context, Program, Result, Tick, export_program};
use records::{Phase, Point, World};

/// The slot of the game server, which owns the delegation.
const SERVER_SLOT: u8 = 0;
/// Three minutes.
const MAX_TICKS: u16 = 1800;
/// What the house keeps of each stake.
const RAKE: u64 = 1;
const HOUSE_WALLET: &str = "arena/wallet/house";

// The first byte of each input.
const START: u8 = 0;
const MOVE: u8 = 1;
const TRAIN: u8 = 2;
const SURRENDER: u8 = 3;

pub struct Arena;

export_program!(Arena);

impl Program for Arena {
    fn handle_input(context: &mut Context, slot: u8, input: &[u8]) -> Result {
        let mut world = World::load(context)?;
        match input {
            [START] if slot == SERVER_SLOT => start_battle(&mut world)?,
            _ => apply_command(&mut world, slot, input)?,
        }
        world.store(context);
        Ok(())
    }

    fn handle_tick(context: &mut Context, _: Tick) -> Result {
        let mut world = World::load(context)?;
        if world.phase != Phase::Battle {
            return Ok(());
        }
        // The game counts its own ticks, so it pauses during a failover instead of skipping ahead.
        world.tick += 1;
        battle::advance_battle(&mut world);
        let survivor_count = world.seats.iter().filter(|seat| seat.health > 0).count();
        if survivor_count <= 1 || world.tick >= MAX_TICKS {
            // The records outlive the match, so it leaves no units behind.
            world.units.iter_mut().for_each(|unit| unit.health = 0);
            world.phase = Phase::Finished;
        }
        world.store(context);
        if world.phase == Phase::Finished {
            pay_winner(context, &world);
        }
        Ok(())
    }
}

fn start_battle(world: &mut World) -> Result {
    if world.phase != Phase::Lobby || world.seats.len() < 2 {
        return Err("a battle starts once, with at least two players".into());
    }
    world.phase = Phase::Battle;
    world.seats.iter_mut().for_each(battle::prepare_seat);
    Ok(())
}

fn apply_command(world: &mut World, slot: u8, input: &[u8]) -> Result {
    let seat = world.seats.iter_mut().find(|seat| seat.slot == slot && seat.health > 0);
    let seat = seat.ok_or("you have no base in this battle")?;
    match *input {
        [MOVE, x0, x1, y0, y1] => {
            let (x, y) = (u16::from_le_bytes([x0, x1]), u16::from_le_bytes([y0, y1]));
            seat.target = Point { x: x.min(FIELD_SIZE.x), y: y.min(FIELD_SIZE.y) };
        }
        [TRAIN, kind] if usize::from(kind) < UNIT_KINDS.len() => seat.unit_kind = kind,
        [SURRENDER] => seat.health = 0,
        _ => return Err("the command is unknown".into()),
    }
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
