//! The copies of players and watchers, and the states of broadcast matches.

use super::*;

impl Fixture {
    fn compute_digest(&self, sequence: u64) -> u64 {
        compute_digest(self.states[sequence as usize].iter().map(|value| Some(&value[..])))
    }

    fn send_copy(&mut self, sequence: u64, player: Option<u8>) {
        let (delegation, digest) = (self.delegation, self.compute_digest(sequence));
        let copy = HeldCopy { delegation, sequence, digest, player };
        self.checker.handle_event(self.now, Event::Copied { lineage: LINEAGE, copy });
    }

    fn commit_players(&mut self, tick_count: u64) {
        (0..PLAYER_COUNT).for_each(|writer| self.commit(writer, tick_count, 5 * tick_count));
    }
}

#[test]
fn detects_one_wrong_bit_in_a_copy_between_two_checkpoints() {
    for (is_corrupt, is_pruned) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = Fixture::new(ClientShape::PerPlayer);
        // The copies precede the acks that give the transactions their sequences.
        let acks = [fixture.apply_tick(), fixture.apply_tick()].concat();
        fixture.states[7][3][0] ^= u8::from(is_corrupt);
        (0..=10).for_each(|sequence| fixture.send_copy(sequence, Some(2)));
        acks.into_iter().for_each(|ack| fixture.send_event(ack));
        fixture.commit_players(2);
        (0..2 * u8::from(is_pruned)).for_each(|_| fixture.advance_watermark());
        assert_eq!(fixture.checker.copy_counts.checked, 11 * u64::from(is_pruned));
        let checker = fixture.expect_violations(if is_corrupt { &[WrongCopy] } else { &[] });
        assert_eq!(checker.copy_counts, CopyCounts { checked: 11, unchecked: 0 });
    }
}

#[test]
fn times_a_transaction_until_its_last_player_has_it() {
    let mut fixture = Fixture::new(ClientShape::PerPlayer);
    fixture.play_ticks(1);
    let early_time = fixture.now;
    for (player, last_sequence) in (0..).zip([5, 5, 5, 4, 2]) {
        (1..=last_sequence).for_each(|sequence| fixture.send_copy(sequence, Some(player)));
    }
    fixture.commit_players(1);
    // A snapshot includes the transactions that the player has missed.
    let late_time = fixture.now;
    fixture.send_copy(5, Some(4));
    let observations = fixture.expect_violations(&[]).observations;
    let deliveries = observations.iter().filter(|o| o.kind == ObservationKind::Delivered);
    let times = Vec::from_iter(deliveries.map(|delivery| delivery.at));
    assert_eq!(times, [early_time, early_time, late_time, late_time, Nanos::MAX]);
}

#[test]
fn keeps_a_rolled_back_state_apart_from_the_successors() {
    let mut fixture = create_committed_match();
    fixture.send_event(Event::Broadcast { lineage: LINEAGE });
    fixture.play_ticks(1);
    fixture.send_copy(4, None);
    fixture.end_delegation(3);
    fixture.roll_back(3..4, 3);
    fixture.resume();
    fixture.play_ticks(1);
    fixture.send_copy(4, None);
    fixture.commit(0, 5, 4);
    let expected = [(1, 0), (1, 1), (1, 2), (1, 3), (2, 3), (2, 4)]
        .map(|(delegation, sequence)| (delegation, sequence, fixture.compute_digest(sequence)));
    let checker = fixture.expect_violations(&[]);
    assert_eq!(checker.copy_counts, CopyCounts { checked: 1, unchecked: 1 });
    let states = checker.observations.iter().filter_map(|observation| match observation.kind {
        ObservationKind::State { delegation, sequence, digest, .. } => {
            Some((delegation, sequence, digest))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(states), expected);
}
