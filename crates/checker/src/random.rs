//! The random numbers from which all contents are computed.

/// SplitMix64. Its output is part of the history format, so no library upgrade may change it.
pub(crate) struct Generator(pub u64);

impl Generator {
    pub fn derive_stream(seed: u64, label: u64) -> Self {
        Self(Self(Self(seed).draw_integer() ^ label).draw_integer())
    }

    #[inline]
    pub fn draw_integer(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    #[inline]
    pub fn draw_up_to(&mut self, maximum: u32) -> u32 {
        (((self.draw_integer() >> 32) * (u64::from(maximum) + 1)) >> 32) as u32
    }

    /// Replaces `output` with `length` random bytes.
    pub fn fill_bytes(&mut self, output: &mut Vec<u8>, length: usize) {
        output.resize(length.next_multiple_of(8), 0);
        for word in output.as_chunks_mut().0 {
            *word = self.draw_integer().to_le_bytes();
        }
        output.truncate(length);
    }
}
