//! A latency histogram that also counts requests without an outcome.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use leasehold_checker::Nanos;
use serde::{Deserialize, Serialize};

/// A quantile is at most 1 / 128 above the true value, and never below it. A report holds one
/// histogram per metric and second, and a third digit would make each eight times as large.
const SIGNIFICANT_DIGITS: u8 = 2;
const UNIT: Nanos = 1000;

/// `Nanos::MAX` stands for a request without an outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// In `UNIT`s.
    #[serde(serialize_with = "encode_counts", deserialize_with = "decode_counts")]
    finite: hdrhistogram::Histogram<u64>,
    infinite_count: u64,
    pub maximum: Nanos,
}

impl Default for Histogram {
    fn default() -> Self {
        let finite =
            hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("the digits are valid");
        Self { finite, infinite_count: 0, maximum: 0 }
    }
}

impl Histogram {
    #[inline]
    pub fn record(&mut self, value: Nanos) {
        self.record_many(value, 1);
    }

    #[inline]
    pub fn record_many(&mut self, value: Nanos, count: u64) {
        match value {
            Nanos::MAX => self.infinite_count += count,
            _ => self.finite.record_n(value.div_ceil(UNIT), count).expect("the histogram resizes"),
        }
        self.maximum = self.maximum.max(value);
    }

    pub fn merge(&mut self, other: &Self) {
        self.finite.add(&other.finite).expect("the histogram resizes");
        self.infinite_count += other.infinite_count;
        self.maximum = self.maximum.max(other.maximum);
    }

    pub fn count(&self) -> u64 {
        self.finite.len() + self.infinite_count
    }

    /// Returns 0 if there is no sample.
    pub fn compute_quantile(&self, quantile: f64) -> Nanos {
        let rank = (self.count() as f64 * quantile).ceil();
        let finite_count = self.finite.len() as f64;
        if rank >= finite_count + 1.0 || rank == 0.0 {
            return self.maximum;
        }
        // The library rounds the rank up, so half a sample absorbs the error of the division.
        let value = self.finite.value_at_quantile((rank - 0.5) / finite_count);
        value.saturating_mul(UNIT).min(self.maximum)
    }
}

fn encode_counts<S: serde::Serializer>(
    counts: &hdrhistogram::Histogram<u64>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::new();
    V2DeflateSerializer::new().serialize(counts, &mut bytes).map_err(serde::ser::Error::custom)?;
    serializer.serialize_str(&STANDARD.encode(bytes))
}

fn decode_counts<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<hdrhistogram::Histogram<u64>, D::Error> {
    use serde::de::Error;
    let bytes = STANDARD.decode(String::deserialize(deserializer)?).map_err(Error::custom)?;
    let mut counts = Deserializer::new().deserialize(&mut &bytes[..]).map_err(Error::custom)?;
    counts.auto(true);
    Ok(counts)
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
            assert!((exact..exact + exact / 128).contains(&estimate), "{estimate} for {exact}");
        }
        (0..11).for_each(|_| histogram.record(Nanos::MAX));
        assert_eq!(histogram.compute_quantile(0.99), Nanos::MAX);
    }
}
