//! The changed records that fit no template: a plain delta, or zstd with their bases as its prefix.

use std::cell::RefCell;

use leasehold_protocol::varint::{Reader, write_bytes};
use leasehold_protocol::{DeltaEncoder, RecordSet, apply_delta};
use zstd_safe::{CCtx, DCtx};

/// Bounds the time for which compression holds up an executor, and a decoder's memory.
const MAX_COMPRESSED_INPUT_BYTES: usize = 64 * 1024;
/// A shorter plain delta cannot pay for zstd's headers.
const MIN_COMPRESSED_INPUT_BYTES: usize = 48;
const COMPRESSION_LEVEL: i32 = 5;
/// Starts every frame, so it is not sent.
const FRAME_MAGIC: [u8; 4] = zstd_safe::MAGICNUMBER.to_le_bytes();

thread_local! {
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

#[derive(Default)]
pub(crate) struct RemainderEncoder {
    delta_encoder: DeltaEncoder,
    compressor: Option<CCtx<'static>>,
}

impl RemainderEncoder {
    /// Returns the encoding, and whether it is compressed. All records of `current` are present.
    pub fn encode_records(
        &mut self,
        base: &RecordSet,
        current: &RecordSet,
        may_compress: bool,
    ) -> (Vec<u8>, bool) {
        let mut plain = Vec::new();
        self.delta_encoder.encode_delta(base, current, &mut plain);
        let is_worthwhile = may_compress && plain.len() >= MIN_COMPRESSED_INPUT_BYTES;
        match is_worthwhile.then(|| self.compress_records(base, current)).flatten() {
            Some(compressed) if compressed.len() < plain.len() => (compressed, true),
            _ => (plain, false),
        }
    }

    fn compress_records(&mut self, base: &RecordSet, current: &RecordSet) -> Option<Vec<u8>> {
        let (prefix, input) = (concatenate_values(base), concatenate_values(current));
        if prefix.len().max(input.len()) > MAX_COMPRESSED_INPUT_BYTES {
            return None;
        }
        let mut frame = Vec::with_capacity(zstd_safe::compress_bound(input.len()));
        let compressor = self.compressor.get_or_insert_with(CCtx::create);
        compressor.compress_using_dict(&mut frame, &input, &prefix, COMPRESSION_LEVEL).ok()?;
        Some(frame.split_off(FRAME_MAGIC.len()))
    }
}

/// Returns `None` if `encoding` is not valid.
pub(crate) fn decode_records(
    base: &RecordSet,
    encoding: &[u8],
    is_compressed: bool,
) -> Option<RecordSet> {
    if !is_compressed {
        return Some(apply_delta(base, encoding).ok()?.0);
    }
    let (prefix, frame) = (concatenate_values(base), [&FRAME_MAGIC, encoding].concat());
    let mut values = Vec::with_capacity(MAX_COMPRESSED_INPUT_BYTES);
    DECOMPRESSOR
        .with_borrow_mut(|context| context.decompress_using_dict(&mut values, &frame, &prefix))
        .ok()?;
    let mut reader = Reader(values.get(1..)?);
    base.iter().map(|_| reader.read_bytes().ok().map(Some)).collect()
}

/// The first byte keeps zstd from taking a prefix for one of its trained dictionaries.
fn concatenate_values(records: &RecordSet) -> Vec<u8> {
    let mut output = Vec::with_capacity(1 + records.get_value_bytes() + 2 * records.len());
    output.push(0);
    records.iter().for_each(|value| write_bytes(&mut output, value.unwrap_or_default()));
    output
}
