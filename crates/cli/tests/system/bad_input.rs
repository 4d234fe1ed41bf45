//! Bad input gets an error that names its cause, and changes nothing.

use std::process::Command;

use anyhow::Result;
use leasehold_client::Transaction;
use leasehold_cluster::NodeId;
use leasehold_protocol::limits::{MAX_RECORD_BYTES, MAX_TRANSACTION_BYTES};
use leasehold_protocol::wire::{LedgerResponse, decode_value};
use leasehold_protocol::{
    self as protocol, Body, ChainId, Error, Height, KeyList, Permission, SigningKey,
};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::support::*;

#[test]
fn refuses_transactions_with_a_wrong_size_key_signature_chain_or_height() {
    let configure = |options: &mut leasehold_cluster::ClusterOptions| {
        options.principals.push(("shop".to_owned(), vec![Permission::Write("shop/".to_owned())]));
    };
    run_system(configure, async |system| {
        let create_write = |value: &[u8]| Body::Write {
            keys: KeyList::new(["key"]).unwrap(),
            operations: encode_put(0, value),
        };
        let key = system.load_key("client")?;
        let valid = system.prepare_transaction(&key, create_write(b"value")).await?;
        let sign_as = |key: SigningKey| {
            protocol::Transaction { signer: key.get_public_key(), ..valid.clone() }.sign(&key)
        };
        let oversized = protocol::Transaction {
            body: create_write(&[0; MAX_RECORD_BYTES + 1]),
            ..valid.clone()
        };
        let foreign = protocol::Transaction { chain_id: ChainId([9; 8]), ..valid.clone() };
        let expired = protocol::Transaction { valid_until_height: Height(0), ..valid.clone() };
        let cases = [
            (oversized.sign(&key), 400, "too_large", "65537, above the limit of 65536"),
            (sign_as(SigningKey::from_seed([7; 32])), 403, "unauthorized", "key"),
            (sign_as(system.load_key("shop")?), 403, "unauthorized", "\"key\""),
            (valid.clone().leave_unsigned(), 403, "unauthorized", "signature"),
            (foreign.sign(&key), 403, "unauthorized", "chain"),
            (expired.sign(&key), 409, "expired", "height 0"),
        ];
        let (http, mut connection) =
            (system.create_http(NodeId::Ledger(0)), system.connect_to_leader().await?);
        for (signed, status, code, cause) in cases {
            assert_refused(http.submit_transaction(&signed.encoding), status, code, cause);
            let request =
                protocol::wire::LedgerRequest::Submit { id: 1, transaction: signed.encoding };
            let error: Error = connection.send_request(&request).await.unwrap_err().downcast()?;
            assert!(error.get_code() == code && error.to_string().contains(cause), "{error}");
        }
        assert_eq!(system.client.read(["key"]).await?.get_value("key"), None);
        assert_eq!(http.submit_transaction(&valid.sign(&key).encoding)?.status(), 200);
        Ok(())
    });
}

#[test]
fn answers_a_malformed_or_oversized_frame_with_its_cause() {
    run_system(keep_defaults, async |system| {
        let game = system
            .client
            .delegate("match")
            .keys(["key"])
            .placement(require_executor(EXECUTORS[0]))
            .await?;
        let frames: [(&[u8], _); 2] =
            [(&[3, 0, 0, 0, 255, 255, 255], "malformed"), (&[255; 4], "too_large")];
        for (frame, code) in frames {
            let mut ledger = system.open_frames(NodeId::Ledger(0)).await?;
            ledger.get_mut().write_all(frame).await?;
            let response: LedgerResponse = decode_value(&ledger.read_frame().await?.unwrap())?;
            assert!(
                matches!(&response, LedgerResponse::Disconnect(error) if error.get_code() == code),
                "{response:?}"
            );

            let mut executor = system.open_frames(EXECUTORS[0]).await?;
            executor.get_mut().write_all(frame).await?;
            let error = RawChannel::new(executor).receive_until(|_| false).await.unwrap_err();
            assert_eq!(error.downcast::<Error>()?.get_code(), code);
        }
        assert_eq!(game.finish(Transaction::new().put("key", "value")).await?.sequence, 1);
        Ok(())
    });
}

#[test]
fn answers_every_bad_http_request_with_a_json_error() {
    run_system(
        |options| options.executor_count = 0,
        async |system| {
            let http = system.create_http(NodeId::Ledger(0));
            let long_key = format!("/v1/records?key={}", "k".repeat(257));
            let many_keys = format!("/v1/records?{}", ["key=k"; 1025].join("&"));
            for (path, status, code, cause) in [
                ("/v1/records", 400, "invalid", "`key`"),
                ("/v1/outcomes/watch?after=", 400, "malformed", "after"),
                ("/v1/records?key=a&keys=b", 400, "malformed", "`keys`"),
                ("/v1/records?key=", 400, "invalid", "empty"),
                ("/v1/records?key=%FF", 400, "malformed", "UTF-8"),
                ("/v1/records?key=a&min_height=-1", 400, "malformed", "min_height"),
                ("/v1/records?key=a&min_height=1000000", 409, "height_not_reached", "1000000"),
                (&long_key, 400, "too_large", "257"),
                (&many_keys, 400, "too_large", "1025"),
                ("/v1/records/list?limit=0", 400, "invalid", "limit"),
                ("/v1/delegations/one", 400, "malformed", "one"),
                ("/v1/delegations/1", 404, "not_found", "delegation 1"),
                ("/v1/delegations/1/watch", 404, "not_found", "delegation 1"),
                ("/v1/blocks/1000000", 404, "not_found", "1000000"),
                ("/v1/transactions", 405, "invalid", "GET"),
                ("/v1/socket", 400, "malformed", "upgrade"),
                ("/v2", 404, "not_found", "/v2"),
            ] {
                assert_refused(http.send_get(path), status, code, cause);
            }
            assert_refused(
                http.send_post("/v1/transactions", &json!({"raw": "?"})),
                400,
                "malformed",
                "base64",
            );
            assert_refused(
                http.submit_transaction(&[1; 100]),
                403,
                "unauthorized",
                "not a signed transaction",
            );
            assert_refused(
                http.submit_transaction(&vec![1; MAX_TRANSACTION_BYTES + 1]),
                400,
                "too_large",
                "1048577",
            );
            Ok(())
        },
    );
}

#[test]
fn disconnects_slow_http_clients_and_serves_others_meanwhile() {
    run_system(
        |options| options.executor_count = 0,
        async |system| {
            let http = system.create_http(NodeId::Ledger(0));
            let address = http.base_url.trim_start_matches("http://");
            let post = |length: usize| {
                format!(
                    "POST /v1/transactions HTTP/1.1\r\nHost: ledger\r\nContent-Length: {length}\r\n\r\n"
                )
            };
            let send = async |request: String| -> Result<_> {
                let mut stream = TcpStream::connect(address).await?;
                stream.write_all(request.as_bytes()).await?;
                Ok(stream)
            };
            let mut streams = vec![
                (send(String::new()).await?, ""),
                (send("GET /v1/status HTTP/1.1\r\nHost".to_owned()).await?, ""),
                (send(post(100)).await?, "incomplete"),
                (send(post(1 << 30)).await?, "too_large"),
            ];
            // More than may be in memory at once.
            for _ in 0..80 {
                streams.push((send(post(1 << 20) + &" ".repeat(40_000)).await?, ""));
            }
            http.get_json("/v1/records?key=a")?;
            for (mut stream, expected) in streams {
                let mut response = Vec::new();
                // A reset also ends the connection.
                drop(timeout(TIMEOUT, stream.read_to_end(&mut response)).await?);
                assert!(String::from_utf8(response)?.contains(expected), "expected {expected:?}");
            }
            // The pooled connection has been idle for as long, so the node is just closing it.
            let http = system.create_http(NodeId::Ledger(0));
            let keys = vec!["k".repeat(256); 1024];
            assert_eq!(http.send_post("/v1/records/read", &json!({ "keys": keys }))?.status(), 200);
            Ok(())
        },
    );
}

#[test]
fn bounds_the_large_responses_that_clients_do_not_read() {
    run_system(
        |options| options.executor_count = 0,
        async |system| {
            system.client.write(Transaction::new().put("k", vec![0; MAX_RECORD_BYTES])).await?;
            let http = system.create_http(NodeId::Ledger(0));
            let path = format!("/v1/records?{}", ["key=k"; 1024].join("&"));
            // Each response has 85 MiB, of which the test reads only the headers.
            let unread = (0..5).map(|_| http.send_get(&path)).collect::<Result<Vec<_>>>()?;
            assert!(unread.iter().all(|response| response.status() == 200));
            assert_refused(http.send_get(&path), 429, "overloaded", "large responses");
            http.get_json("/v1/records?key=absent")?;
            let is_accepted = async || {
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
                Ok((http.send_get(&path)?.status() == 200).then_some(()))
            };
            wait_until("the stalled clients to be disconnected", is_accepted).await
        },
    );
}

#[test]
fn names_a_mistyped_scenario_key_and_writes_no_report() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let scenario = "name = \"typo\"\nseed = 1\n\n[cluster]\nexecuter_count = 2\n";
    std::fs::write(directory.path().join("typo.toml"), scenario)?;
    let arguments = ["bench", "typo.toml", "--report", "report.json"];
    let output = Command::new(BINARY).args(arguments).current_dir(&directory).output()?;
    let message = String::from_utf8(output.stderr)?;
    assert!(!output.status.success());
    assert!(
        message.contains("typo.toml, line 5") && message.contains("executer_count"),
        "{message}"
    );
    assert_eq!(directory.path().read_dir()?.count(), 1);
    Ok(())
}
