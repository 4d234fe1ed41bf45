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

/// The value is the changing bytes, the guarded record and two integers. A first call creates it.
pub const GUARDED_TICK_FUNCTION: &str = "#!lua name=game
server.register_function('tick', function(keys, args)
  local guarded = server.call('GETRANGE', keys[1], '600', '663')
  if guarded == '' then server.call('SETRANGE', keys[1], '600', args[2])
  elseif guarded ~= args[2] then return 0 end
  server.call('SETRANGE', keys[1], '0', args[1])
  server.call('BITFIELD', keys[1], 'OVERFLOW', 'FAIL',
    'INCRBY', 'i64', '#83', '-1', 'INCRBY', 'i64', '#84', '1')
  return 1
end)";
const _: () = assert!(RECORD_COUNT * PATCH_BYTES == 600 && RECORD_BYTES == 64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Shape {
    MatchServer,
    /// The same, and each tick also has a guard on one record and a transfer.
    Guarded,
    SingleUpdate,
    PerPlayer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Server {
    Leasehold,
    Bare,
    /// Valkey's fastest form that addresses each record: `HSET`, or `SET` for single updates.
    Valkey,
    /// Valkey's fastest form: the bytes that change are adjacent in one value, and a tick is one
    /// `SETRANGE`, inside `GUARDED_TICK_FUNCTION` if it has a guard.
    ValkeyPacked,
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
            Self::MatchServer | Self::Guarded => "match_server",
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
            (Server::ValkeyPacked, Shape::Guarded) => {
                let values = [RECORD_COUNT * PATCH_BYTES, RECORD_BYTES].map(create_bytes);
                let call = [b"FCALL".to_vec(), b"tick".to_vec(), b"1".to_vec(), key];
                (call.into_iter().chain(values).collect(), ":1\r\n".to_owned())
            }
            (Server::ValkeyPacked, _) => {
                let length = RECORD_COUNT * PATCH_BYTES;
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

pub fn encode_command(arguments: &[Vec<u8>], output: &mut Vec<u8>) {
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
