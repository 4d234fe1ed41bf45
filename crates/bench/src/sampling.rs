//! Seeded random choices.

use leasehold_checker::Nanos;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};

use crate::clock::to_nanos;

/// Gives each kind of choice its own stream.
#[derive(Clone, Copy)]
pub enum Purpose {
    RandomFaults,
    FaultTargets,
    ExecutorOrder,
    RecordOrder,
    Arrivals,
    Traffic,
    Choices,
    Visitors,
    FeedSamples,
    Spectators,
    Watchers,
}

pub fn create_generator(seed: u64, purpose: Purpose, index: u64) -> SmallRng {
    let stream = SmallRng::seed_from_u64(seed).random::<u64>() ^ (purpose as u64) << 56;
    SmallRng::seed_from_u64(stream ^ index)
}

/// Returns a rank in `0..count`, where rank `r` has the weight `1 / (r + 1)^skew`.
pub fn draw_rank(generator: &mut impl Rng, count: u64, skew: f64) -> Option<u64> {
    let rank = generator.sample(Zipf::new(count as f64, skew).ok()?) as u64;
    Some(rank.clamp(1, count) - 1)
}

/// Returns the time of the next event of a Poisson process.
pub fn draw_next_time(generator: &mut impl Rng, previous: Nanos, rate_per_s: f64) -> Nanos {
    previous.saturating_add(to_nanos(generator.sample::<f64, _>(Exp1) / rate_per_s))
}

/// Returns what is left of the lifetime of a match that is live at a random moment.
/// Such a match is long in proportion to its length.
pub fn draw_residual_lifetime(generator: &mut impl Rng, [minimum, maximum]: [f64; 2]) -> f64 {
    let lifetime = generator.random_range(minimum * minimum..=maximum * maximum).sqrt();
    lifetime * generator.random::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn initial_matches_end_at_the_steady_rate() {
        let mut generator = create_generator(1, Purpose::Arrivals, 0);
        let lifetimes =
            (0..100_000).map(|_| draw_residual_lifetime(&mut generator, [300.0, 1800.0]));
        let ended_count = lifetimes.filter(|&lifetime| lifetime < 105.0).count();
        assert!((9_700..10_300).contains(&ended_count), "{ended_count}");
    }

    #[test]
    fn ranks_follow_the_skew() {
        let mut generator = create_generator(1, Purpose::Traffic, 0);
        for (skew, expected) in [(0.0, 7_500), (1.0, 14_400)] {
            let is_first = |_: &u32| draw_rank(&mut generator, 4, skew) == Some(0);
            let count = (0..30_000).filter(is_first).count();
            assert!(count.abs_diff(expected) < 400, "{count} at skew {skew}");
        }
        assert_eq!(draw_rank(&mut generator, 0, 1.0), None);
    }
}
