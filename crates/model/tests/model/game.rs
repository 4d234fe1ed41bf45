//! Units that walk along the axes, age, take damage, die and spawn.

use leasehold_model::{Model, ModelEncoder, Sample};
use leasehold_protocol::{DeltaEncoder, RecordSet};
use rand::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Struct,
    /// Unaligned fields, and doubles.
    Packed,
    Json,
    /// As JavaScript prints doubles, and numbers that it has rounded.
    RoundedJson,
    MessagePack,
    /// With a nested message, and without the fields that are zero.
    Protobuf,
    /// A list whose length varies, so that it fits no template.
    Log,
}

pub const ENCODINGS: [Encoding; 7] = [
    Encoding::Struct,
    Encoding::Packed,
    Encoding::Json,
    Encoding::RoundedJson,
    Encoding::MessagePack,
    Encoding::Protobuf,
    Encoding::Log,
];

#[derive(Clone)]
struct Unit {
    id: u32,
    position: [f64; 2],
    direction: usize,
    health: i32,
    log_length: u32,
    age: f32,
}

impl Unit {
    fn spawn_randomly(rng: &mut StdRng) -> Self {
        let position = [(); 2].map(|()| rng.random_range(-50.0..50.0));
        let (id, direction) = (rng.random_range(0..1000), rng.random_range(0..4));
        Self {
            id,
            position,
            direction,
            health: 100,
            log_length: rng.random_range(300..600),
            age: id as f32 / 7.0,
        }
    }

    fn run_tick(&mut self, rng: &mut StdRng) {
        self.age += 0.1;
        self.position[self.direction / 2] +=
            if self.direction.is_multiple_of(2) { 0.25 } else { -0.25 };
        if rng.random_ratio(1, 20) {
            (self.direction, self.health) = (rng.random_range(0..4), self.health - 7);
            self.log_length += 1;
        }
    }

    fn to_record(&self, encoding: Encoding) -> Vec<u8> {
        let &Self { id, position: [x, y], direction, health, log_length, age } = self;
        let name = ["east", "west", "north", "south"][direction];
        match encoding {
            Encoding::Struct => {
                let words = [
                    id,
                    (x as f32).to_bits(),
                    (y as f32).to_bits(),
                    direction as u32,
                    health as u32,
                    age.to_bits(),
                ];
                words.map(u32::to_le_bytes).concat()
            }
            Encoding::Packed => {
                [&[direction as u8][..], &x.to_le_bytes(), &y.to_le_bytes(), &[health as u8, 0]]
                    .concat()
            }
            Encoding::Json => {
                let (x, y) = (x as f32, y as f32);
                format!(
                    r#"{{"id": {id}, "at": [{x:?}, {y:?}], "to": "{name}", "health": {health}, "age": {age:?}}}"#
                )
                .into()
            }
            Encoding::RoundedJson => {
                let y = (y * 100.0).round() / 100.0;
                format!(r#"{{"x":{x},"y":{y},"to":"{name}","hurt":{}}}"#, health < 100).into()
            }
            Encoding::MessagePack => {
                let (x, y) = ((x as f32).to_be_bytes(), y.to_be_bytes());
                let direction = [&[0xa0 + name.len() as u8], name.as_bytes()].concat();
                [
                    &b"\x83\xa2at\x92\xca"[..],
                    &x,
                    b"\xcb",
                    &y,
                    b"\xa2to",
                    &direction,
                    b"\xa2hp",
                    &[health as u8],
                ]
                .concat()
            }
            Encoding::Protobuf => {
                let (x, y) = ((x as f32).to_le_bytes(), y.to_le_bytes());
                let mut message = [&[0x0a, 14, 0x0d][..], &x, &[0x11], &y].concat();
                for (tag, value) in
                    [(0x10, direction as u64), (0x18, health as u64), (0x20, id.into())]
                {
                    if value != 0 {
                        message.push(tag);
                        leasehold_protocol::varint::write_varint(&mut message, value);
                    }
                }
                [&message[..], &[0x2a, name.len() as u8], name.as_bytes()].concat()
            }
            Encoding::Log => {
                (0..log_length).flat_map(|index| format!("{},", index * id).into_bytes()).collect()
            }
        }
    }
}

pub fn draw_samples(encoding: Encoding, sample_count: usize, seed: u64) -> Vec<Sample> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let draw_unit = |rng: &mut StdRng| rng.random_ratio(9, 10).then(|| Unit::spawn_randomly(rng));
    let to_records = |units: &[Option<Unit>]| -> RecordSet {
        units.iter().map(|unit| Some(unit.as_ref()?.to_record(encoding))).collect()
    };
    let draw_sample = |_| {
        let mut units: Vec<_> = (0..24).map(|_| draw_unit(rng)).collect();
        let (base, transaction_count) = (to_records(&units), rng.random_range(4..7));
        for unit in &mut units {
            if rng.random_ratio(1, 30) {
                *unit = draw_unit(rng);
            }
            unit.iter_mut()
                .for_each(|unit| (0..transaction_count).for_each(|_| unit.run_tick(rng)));
        }
        Sample { base, current: to_records(&units), transaction_count }
    };
    (0..sample_count).map(draw_sample).collect()
}

/// Returns the modeled delta, after checking that it decodes to the sample.
pub fn encode_sample(model: &Model, sample: &Sample) -> Vec<u8> {
    let Sample { base, current, transaction_count } = sample;
    let mut delta = Vec::new();
    ModelEncoder::default().encode_delta(model, sample.as_change(), &mut delta);
    let (records, changed) = model.apply_delta(base, *transaction_count, &delta).unwrap();
    assert_eq!(&records, current);
    let expected =
        (0..base.len() as u16).filter(|&index| base.get_value(index) != current.get_value(index));
    assert_eq!(changed, expected.collect::<Vec<_>>());
    delta
}

pub fn count_plain_bytes(sample: &Sample) -> usize {
    let mut delta = Vec::new();
    DeltaEncoder::default().encode_delta(&sample.base, &sample.current, &mut delta);
    delta.len()
}
