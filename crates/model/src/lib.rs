//! Checkpoint models: static entropy tables that predict a record's fields from its last value.
//!
//! An executor trains a [`Model`] on its own checkpoints, and stores it on the ledger. Then it
//! encodes deltas with it, and ledger nodes decode them. Decoding needs only the base and the
//! model, has the same results on every processor, and is part of the disk format. Training is not, and may
//! change freely. `journal/checkpoint-models.md` has the measurements behind the design.
//!
//! | Module | Job |
//! |---|---|
//! | `layout`, `window`, `syntax`, `message_pack`, `protobuf` | Splits a record into the tokens of its fields, and reads each as a number |
//! | `alphabet`, `number` | The symbols of one field: unchanged, a constant, or a range of differences |
//! | `pattern` | Names the fields of an update that are unchanged or advance at their rate |
//! | `tree`, `features` | Chooses a symbol's probability table from what is already decoded |
//! | `encoder`, `decoder`, `context`, `range_coder` | Encodes and decodes a delta |
//! | `remainder` | The records that fit no layout |
//! | `training` | Learns all of the above from samples |

mod alphabet;
mod context;
mod decoder;
mod encoder;
mod features;
mod layout;
mod message_pack;
mod model;
mod number;
mod pattern;
mod protobuf;
mod range_coder;
mod remainder;
mod syntax;
mod training;
mod tree;
mod window;

pub use encoder::{Change, ModelEncoder};
pub use model::{MAX_MODEL_BYTES, Model, PATTERN_FORMAT};
pub use training::{MAX_SAMPLE_BYTES, Sample, improve_model, train_model};
