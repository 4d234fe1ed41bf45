//! A server's messages decode alike however they are split, and no `X-Forwarded-For` or URL panics.
#![no_main]

use leasehold_net::{Codec, ConnectionLimiter, StreamDecoder, check_public_address};

const UPGRADE: &[u8] = b"GET / HTTP/1.1\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
    sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\nx-forwarded-for: ";

fn decode_stream(input: &[u8], chunk_bytes: usize) -> Option<Vec<u8>> {
    let (mut decoder, mut stream) = (StreamDecoder::default(), Vec::new());
    for mut chunk in input.chunks(chunk_bytes).map(<[u8]>::to_vec) {
        let length = decoder.decode_in_place(&mut chunk).ok()?;
        stream.extend(&chunk[..length]);
    }
    Some(stream)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert_eq!(decode_stream(input, 3), decode_stream(input, usize::MAX));
    drop(std::str::from_utf8(input).map(check_public_address));
    let networks = ["10.0.0.0/8".parse().unwrap()];
    let limiter = ConnectionLimiter::new(Default::default()).with_trusted_proxies(&networks);
    let permit = limiter.acquire_permit([10, 0, 0, 1].into()).unwrap();
    let mut codec = Codec::for_server(None).unwrap().with_permit(&permit);
    let request = [UPGRADE, input, b"\r\n\r\n"].concat();
    drop(codec.decode_payloads(&request, &mut Vec::new(), |_| Ok(())));
});
