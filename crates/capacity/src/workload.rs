//! The load of one match, and its encoding for the bare server and for Valkey.

use std::io::Write;
use std::ops::Range;

use clap::ValueEnum;
use rand::RngCore;

use crate::bare;

pub const RECORD_COUNT: usize = 50;
pub const RECORD_BYTES: usize = 64;
pub const PATCH_BYTES: usize = 12;
pub const TICKS_PER_S: u32 = 10;
const PLAYER_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Shape {
    MatchServer,
    SingleUpdate,
    PerPlayer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Server {
    Leasehold,
    Bare,
    /// Valkey's fastest form that addresses each record: `HSET`, or `SET` for single updates.
    Valkey,
    /// One `SETRANGE` that overwrites the whole match, which is different work.
    ValkeySnapshot,
}

/// What one connection sends for one tick of one match, and the exact replies.
#[derive(Default)]
pub struct Exchange {
    pub requests: Vec<u8>,
    pub replies: Vec<u8>,
}

impl Shape {
    /// Returns the records that each of a match's senders updates.
    pub fn list_senders(self) -> impl Iterator<Item = Range<usize>> {
        let size = if self == Self::PerPlayer { RECORD_COUNT / PLAYER_COUNT } else { RECORD_COUNT };
        (0..RECORD_COUNT).step_by(size).map(move |start| start..start + size)
    }

    /// Returns the value of `client` in a scenario file.
    pub fn get_scenario_name(self) -> &'static str {
        match self {
            Self::MatchServer => "match_server",
            Self::SingleUpdate => "single_update",
            Self::PerPlayer => "per_player",
        }
    }
}

/// The replies are those of a server that already has the match's keys.
pub fn encode_exchange(
    server: Server,
    shape: Shape,
    index: usize,
    records: Range<usize>,
) -> Exchange {
    let mut exchange = Exchange::default();
    let size = if shape == Shape::SingleUpdate { 1 } else { records.len() };
    for start in records.step_by(size) {
        let (records, key) = (start..start + size, format!("m{index}").into_bytes());
        let (command, reply) = match (server, shape) {
            (Server::Bare, _) => {
                let offset = index % (RECORD_BYTES - PATCH_BYTES);
                let patches = records.map(|record| (record, offset, create_bytes(PATCH_BYTES)));
                bare::encode_request(index, patches, &mut exchange);
                continue;
            }
            (Server::Valkey, Shape::SingleUpdate) => {
                let key = format!("m{index}:{start}").into_bytes();
                (vec![b"SET".to_vec(), key, create_bytes(PATCH_BYTES)], "+OK\r\n".to_owned())
            }
            (Server::Valkey, _) => {
                let fields =
                    records.flat_map(|r| [r.to_string().into(), create_bytes(RECORD_BYTES)]);
                ([b"HSET".to_vec(), key].into_iter().chain(fields).collect(), ":0\r\n".to_owned())
            }
            (Server::ValkeySnapshot, _) => {
                let length = RECORD_COUNT * RECORD_BYTES;
                let command = vec![b"SETRANGE".to_vec(), key, b"0".to_vec(), create_bytes(length)];
                (command, format!(":{length}\r\n"))
            }
            (Server::Leasehold, _) => unreachable!("`leasehold bench` generates that load"),
        };
        encode_command(&command, &mut exchange.requests);
        exchange.replies.extend(reply.into_bytes());
    }
    exchange
}

fn encode_command(arguments: &[Vec<u8>], output: &mut Vec<u8>) {
    write!(output, "*{}\r\n", arguments.len()).expect("a vector accepts every write");
    for argument in arguments {
        write!(output, "${}\r\n", argument.len()).expect("a vector accepts every write");
        output.extend(argument.iter().chain(b"\r\n"));
    }
}

fn create_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}
