//! Models that are trained on a small synthetic game, in several encodings.

mod game;
mod robustness;
mod training;
