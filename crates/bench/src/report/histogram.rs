//! A sparse latency histogram. A report holds one per metric and second, so its size matters.

use leasehold_checker::Nanos;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A quantile is at most 1 / 256 above the true value, and never below it.
const PRECISION_BITS: u32 = 8;
/// Values below a microsecond share one bucket.
const MIN_SHIFT: u32 = 10;

/// `Nanos::MAX` stands for a request without an outcome.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    counts: FxHashMap<u16, u64>,
    pub maximum: Nanos,
}

impl Histogram {
    #[inline]
    pub fn record(&mut self, value: Nanos) {
        let shift = (value | 1).ilog2().saturating_sub(PRECISION_BITS).max(MIN_SHIFT);
        let bucket = (shift << (PRECISION_BITS + 1)) as u16 | (value >> shift) as u16;
        *self.counts.entry(bucket).or_default() += 1;
        self.maximum = self.maximum.max(value);
    }

    pub fn merge(&mut self, other: &Self) {
        for (&bucket, count) in &other.counts {
            *self.counts.entry(bucket).or_default() += count;
        }
        self.maximum = self.maximum.max(other.maximum);
    }

    pub fn count(&self) -> u64 {
        self.counts.values().sum()
    }

    /// Returns 0 if there is no sample.
    pub fn compute_quantile(&self, quantile: f64) -> Nanos {
        let mut buckets: Vec<_> = self.counts.iter().collect();
        buckets.sort_unstable();
        let mut remaining = (self.count() as f64 * quantile).ceil() as u64;
        for (&bucket, &count) in buckets {
            if count >= remaining {
                let shift = u32::from(bucket) >> (PRECISION_BITS + 1);
                let mantissa = u64::from(bucket) & ((2 << PRECISION_BITS) - 1);
                return (mantissa << shift | ((1 << shift) - 1)).min(self.maximum);
            }
            remaining -= count;
        }
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_close_and_never_too_low() {
        let mut histogram = Histogram::default();
        (1..=1000).for_each(|value| histogram.record(value * 4_321_987));
        for (quantile, exact) in [(0.5, 500 * 4_321_987), (0.99, 990 * 4_321_987)] {
            let estimate = histogram.compute_quantile(quantile);
            assert!((exact..exact + exact / 256).contains(&estimate), "{estimate} for {exact}");
        }
        (0..11).for_each(|_| histogram.record(Nanos::MAX));
        assert_eq!(histogram.compute_quantile(0.99), Nanos::MAX);
    }
}
