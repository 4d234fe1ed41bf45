//! Fuzzes the two HTTP reads of keys with non-ASCII text and invalid UTF-8. schemathesis cannot,
//! because JSON Schema states no limit in bytes.

use anyhow::Result;
use leasehold_api::Base64;
use leasehold_client::Transaction;
use leasehold_cluster::NodeId;
use leasehold_protocol::limits::MAX_KEY_BYTES;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use ureq::Body;
use ureq::http::Response;

use crate::support::*;

const KEY_COUNT: usize = 400;
/// A continuation byte, truncated and overlong sequences, a surrogate, and values above U+10FFFF.
const INVALID_SEQUENCES: [&[u8]; 7] =
    [b"\x80", b"\xc3", b"\xe2\x82", b"\xc0\xaf", b"\xed\xa0\x80", b"\xf4\x90\x80\x80", b"\xff"];

/// Draws characters of 1 to 4 bytes until the key has at least `min_bytes`.
fn generate_key(random: &mut SmallRng, min_bytes: usize) -> String {
    let mut key = String::new();
    while key.len() < min_bytes {
        let maximum = ['\u{7f}', '\u{7ff}', '\u{ffff}', char::MAX][random.random_range(0..4)];
        key.push(random.random_range('\0'..=maximum));
    }
    key
}

fn post_key(http: &Http, json_text: &[u8]) -> Result<Response<Body>> {
    let request = http.agent.post(format!("{}/v1/records/read", http.base_url));
    let body = [br#"{"keys":[""#, json_text, br#""]}"#].concat();
    Ok(request.content_type("application/json").send(body)?)
}

/// Returns the responses of both endpoints. Bytes above 0x7f are not escaped in the JSON.
fn read_key(http: &Http, key: &[u8]) -> [Result<Response<Body>>; 2] {
    let query: String = key.iter().map(|byte| format!("%{byte:02X}")).collect();
    let escape_byte = |&byte: &u8| match byte {
        ..0x20 | b'"' | b'\\' => format!("\\u{byte:04x}").into_bytes(),
        _ => vec![byte],
    };
    let json_text: Vec<u8> = key.iter().flat_map(escape_byte).collect();
    [http.send_get(&format!("/v1/records?key={query}")), post_key(http, &json_text)]
}

#[test]
fn reads_every_utf8_key_within_the_limit_and_refuses_all_others() {
    run_system(
        |options| options.executor_count = 0,
        async |system| {
            let mut random = SmallRng::seed_from_u64(1);
            // No decoder may normalize these, or take them for replaced input.
            let mut keys =
                ["\u{fffd}", "\u{feff}", "\u{e9}", "e\u{301}"].map(String::from).to_vec();
            keys.extend(["😀".repeat(MAX_KEY_BYTES / 4), "é".repeat(MAX_KEY_BYTES)]);
            keys.extend((1..KEY_COUNT).map(|min_bytes| generate_key(&mut random, min_bytes)));
            let valid = keys.iter().filter(|key| key.len() <= MAX_KEY_BYTES);
            system
                .client
                .write(valid.fold(Transaction::new(), |write, key| write.put(key, key)))
                .await?;

            let http = system.create_http(NodeId::Ledger(0));
            for key in &keys {
                let escapes: String =
                    key.encode_utf16().map(|unit| format!("\\u{unit:04x}")).collect();
                let escaped_response = post_key(&http, escapes.as_bytes());
                for response in
                    read_key(&http, key.as_bytes()).into_iter().chain([escaped_response])
                {
                    if key.len() > MAX_KEY_BYTES {
                        assert_refused(response, 400, "too_large", &key.len().to_string());
                        continue;
                    }
                    let (status, body) = read_json(response?)?;
                    let record = &body["records"][0];
                    let expected = json!([200, key, Base64::from(key.as_bytes())]);
                    assert_eq!(json!([status, record["key"], record["value"]]), expected, "{body}");
                }

                let offset = key.floor_char_boundary(random.random_range(0..=key.len()));
                let (prefix, suffix) = key.as_bytes().split_at(offset);
                let sequence = INVALID_SEQUENCES[random.random_range(0..INVALID_SEQUENCES.len())];
                let [query_response, body_response] =
                    read_key(&http, &[prefix, sequence, suffix].concat());
                assert_refused(query_response, 400, "malformed", "UTF-8");
                assert_refused(body_response, 400, "malformed", "unicode");
            }
            for unpaired_surrogate in [br"\ud800", br"\udc00"] {
                assert_refused(post_key(&http, unpaired_surrogate), 400, "malformed", "hex escape");
            }
            Ok(())
        },
    );
}
