//! The upper bound: a TCP server that applies patches, without checkpoints, leases or tokens.
//!
//! A request is its length (`u16`), a match index (`u32`), a delegation number (`u32`), a request
//! ID (`u64`) and a patch count (`u8`). Each patch is a record, an offset, a length and its bytes.

use std::io::{self, Read};
use std::net::SocketAddr;

use leasehold_protocol::prefetch::prefetch_memory;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};

use crate::workload::{Exchange, RECORD_BYTES, RECORD_COUNT};

const HEADER_BYTES: usize = 19;
const DELEGATION_NUMBER: u32 = 1;
const READ_BYTES: usize = 64 * 1024;
/// How far ahead of the current request the matches are prefetched.
const PREFETCH_BYTES: usize = 1024;
const LISTENER: Token = Token(usize::MAX);

#[derive(Clone)]
#[repr(C, align(64))]
struct Match {
    records: [[u8; RECORD_BYTES]; RECORD_COUNT],
    record_versions: [u32; RECORD_COUNT],
    version: u64,
    dirty_records: u64,
    delegation_number: u32,
}

struct Connection {
    socket: TcpStream,
    partial_request: Vec<u8>,
    unsent: Vec<u8>,
}

pub fn encode_request(
    index: usize,
    patches: impl ExactSizeIterator<Item = (usize, usize, Vec<u8>)>,
    exchange: &mut Exchange,
) {
    let mut body = [(index as u32).to_le_bytes(), DELEGATION_NUMBER.to_le_bytes()].concat();
    body.extend(rand::random::<u64>().to_le_bytes());
    exchange.replies.extend(&body);
    body.push(patches.len() as u8);
    for (record, offset, bytes) in patches {
        body.extend([record as u8, offset as u8, bytes.len() as u8].iter().chain(&bytes));
    }
    exchange.requests.extend((body.len() as u16 + 2).to_le_bytes().iter().chain(&body));
}

/// Returns the match index and the whole request, if `input` starts with a complete one.
fn peek_request(input: &[u8]) -> Option<(usize, &[u8])> {
    let &[low, high, a, b, c, d] = input.first_chunk()?;
    let length = usize::from(u16::from_le_bytes([low, high])).max(HEADER_BYTES);
    Some((u32::from_le_bytes([a, b, c, d]) as usize, input.get(..length)?))
}

fn iterate_patches(mut patches: &[u8]) -> impl Iterator<Item = (usize, usize, &[u8])> {
    std::iter::from_fn(move || {
        let (&[record, offset, length], rest) = patches.split_first_chunk()?;
        let bytes;
        (bytes, patches) = rest.split_at_checked(length.into())?;
        Some((record.into(), offset.into(), bytes))
    })
}

/// Applies all of the request's patches or none.
fn apply_request(state: &mut Match, request: &[u8]) -> Option<()> {
    let (header, patches) = request.split_at(HEADER_BYTES);
    let is_valid = |&(record, offset, bytes): &(usize, usize, &[u8])| {
        record < RECORD_COUNT && offset + bytes.len() <= RECORD_BYTES
    };
    if header[6..10] != state.delegation_number.to_le_bytes()
        || iterate_patches(patches).take_while(is_valid).count() != usize::from(header[18])
    {
        return None;
    }
    for (record, offset, bytes) in iterate_patches(patches).take(header[18].into()) {
        let target = &mut state.records[record][offset..offset + bytes.len()];
        if let length @ 8..=16 = bytes.len() {
            target[..8].copy_from_slice(&bytes[..8]);
            target[length - 8..].copy_from_slice(&bytes[length - 8..]);
        } else {
            target.copy_from_slice(bytes);
        }
        state.record_versions[record] += 1;
        state.dirty_records |= 1 << record;
    }
    state.version += 1;
    Some(())
}

/// Returns the bytes of an incomplete last request.
fn apply_requests<'a>(
    matches: &mut [Match],
    mut input: &'a [u8],
    output: &mut Vec<u8>,
) -> &'a [u8] {
    let (mut ahead, mut prefetched_index) = (input, usize::MAX);
    while let Some((index, request)) = peek_request(input) {
        while input.len() - ahead.len() < PREFETCH_BYTES
            && let Some((next_index, next)) = peek_request(ahead)
        {
            if let Some(state) = matches.get(next_index) {
                if std::mem::replace(&mut prefetched_index, next_index) != next_index {
                    prefetch_memory(&state.record_versions);
                    prefetch_memory(&state.delegation_number);
                }
                iterate_patches(&next[HEADER_BYTES..])
                    .filter_map(|(record, ..)| state.records.get(record))
                    .for_each(|record| prefetch_memory(&record[0]));
            }
            ahead = &ahead[next.len()..];
        }
        match matches.get_mut(index).and_then(|state| apply_request(state, request)) {
            Some(()) => output.extend_from_slice(&request[2..18]),
            None => output.extend([0xff; 16]),
        }
        input = &input[request.len()..];
    }
    input
}

impl Connection {
    /// Returns whether more input may be waiting.
    fn serve_once(&mut self, matches: &mut [Match], buffer: &mut [u8]) -> io::Result<bool> {
        let start = self.partial_request.len();
        buffer[..start].copy_from_slice(&self.partial_request);
        let length = match self.socket.read(&mut buffer[start..start + READ_BYTES]) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        let remainder = apply_requests(matches, &buffer[..start + length], &mut self.unsent);
        remainder.clone_into(&mut self.partial_request);
        crate::load::write_available(&mut self.socket, &mut self.unsent)?;
        Ok(length == READ_BYTES)
    }
}

pub fn run_bare_server(address: SocketAddr, match_count: usize) -> io::Result<()> {
    let initial = Match {
        records: [[1; RECORD_BYTES]; RECORD_COUNT],
        record_versions: [0; RECORD_COUNT],
        version: 0,
        dirty_records: 0,
        delegation_number: DELEGATION_NUMBER,
    };
    let mut matches = vec![initial; match_count];
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
    let mut listener = TcpListener::bind(address)?;
    poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    let mut connections: Vec<Option<Connection>> = Vec::new();
    let (mut buffer, mut ready) = (vec![0; 2 * READ_BYTES], Vec::new());
    loop {
        poll.poll(&mut events, (!ready.is_empty()).then_some(Default::default()))?;
        for event in &events {
            if event.token() != LISTENER {
                ready.push(event.token().0);
                continue;
            }
            while let Ok((mut socket, _)) = listener.accept() {
                socket.set_nodelay(true)?;
                let interest = Interest::READABLE | Interest::WRITABLE;
                poll.registry().register(&mut socket, Token(connections.len()), interest)?;
                connections.push(Some(Connection {
                    socket,
                    partial_request: Vec::new(),
                    unsent: Vec::new(),
                }));
            }
        }
        ready.retain(|&index| {
            let result =
                connections[index].as_mut().map(|c| c.serve_once(&mut matches, &mut buffer));
            connections[index].take_if(|_| matches!(result, Some(Err(_))));
            matches!(result, Some(Ok(true)))
        });
    }
}
