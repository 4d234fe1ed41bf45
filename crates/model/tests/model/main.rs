//! Models that are trained on a small synthetic game, in several encodings.

mod game;
mod robustness;
mod training;

use leasehold_guard_pages as _;
