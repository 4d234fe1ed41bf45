//! The HTTP API, as a client without an SDK uses it.

use anyhow::Result;
use leasehold_api::Base64;
use leasehold_client::Transaction;
use leasehold_cluster::NodeId;
use leasehold_protocol::limits::{MAX_KEY_BYTES, MAX_RECORDS};
use leasehold_protocol::wire::{Hello, LedgerRequest, LedgerResponse, decode_value, encode_value};
use leasehold_protocol::{Answer, Body, Consistency, KeyList, Query};
use serde_json::{Value, json};
use tungstenite::Message;

use crate::support::*;

const REPLICA: NodeId = NodeId::Ledger(5);

#[test]
fn serves_records_delegations_and_blocks_on_every_node() {
    run_system(
        |options| options.replica_count = 1,
        async |system| {
            let key = "a &b=<c>/ü\n";
            let game = system.client.delegate("match").keys([key, "absent"]).await?;
            let committed =
                game.apply(Transaction::new().put(key, [0, 255])).await?.committed().await?;
            let mut roles = Vec::new();
            for node in system.list_ledgers() {
                let http = system.create_http(node);
                let read = http.get_json(
                    "/v1/records?key=a+%26b%3D%3Cc%3E%2F%C3%BC%0A&key=absent&key=other",
                )?;
                assert!(read["height"].as_u64().unwrap() >= committed.height.0);
                let version = &read["records"][0]["version"];
                let expected = json!([
                    {"key": key, "value": "AP8=", "version": version, "delegation": 1, "sequence": 1},
                    {"key": "absent", "value": null, "version": null, "delegation": 1, "sequence": 1},
                    {"key": "other", "value": null, "version": null, "delegation": null, "sequence": null},
                ]);
                assert_eq!(read["records"], expected);
                assert!(version.as_str().unwrap().starts_with(&format!("{}.", committed.height)));

                let delegation = http.get_json("/v1/delegations/1")?;
                let fields = [
                    "name",
                    "state",
                    "reason",
                    "resumable",
                    "committed_sequence",
                    "keys",
                    "successor",
                ];
                let expected = json!(["match", "active", null, false, 1, [key, "absent"], null]);
                assert_eq!(json!(fields.map(|field| delegation.get(field).unwrap())), expected);
                let owner = &delegation["owner"];
                assert_eq!(
                    http.get_json(&format!("/v1/named-delegation?owner={owner}&name=match"))?["number"],
                    1
                );
                assert_eq!(
                    http.get_json(&format!("/v1/delegations?owner={owner}"))?["delegations"][0]["number"],
                    1
                );
                assert_eq!(
                    http.get_json("/v1/delegations/1/checkpoint")?["records"][0]["value"],
                    "AP8="
                );

                let block = http.get_json(&format!("/v1/blocks/{}", committed.height))?;
                let commit = block["transactions"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .find(|entry| entry["delegations"] == 1)
                    .unwrap();
                let raw: Base64 = serde_json::from_value(commit["raw"].clone())?;
                // Another executor's renewal may be in the same block.
                let is_single =
                    leasehold_protocol::SignedTransaction::decode(raw.0.clone()).is_ok();
                let kind = if is_single { "commit" } else { "bundle" };
                assert_eq!(
                    (&commit["kind"], &commit["bytes"]),
                    (&json!(kind), &json!(raw.0.len()))
                );
                assert_eq!(http.get_metric("leasehold_ledger_active_delegations")?, 1.0);
                let status = http.get_json("/v1/status")?;
                assert_eq!(status["name"], node.to_string());
                roles.push(status["role"].as_str().unwrap().to_owned());
            }
            roles.sort();
            assert_eq!(
                roles,
                ["follower", "follower", "follower", "follower", "leader", "replica"]
            );
            Ok(())
        },
    );
}

#[test]
fn pages_through_and_reads_the_most_keys_of_the_greatest_length() {
    run_system(keep_defaults, async |system| {
        let keys: Vec<_> =
            (0..MAX_RECORDS).map(|index| format!("{index:0MAX_KEY_BYTES$}")).collect();
        system
            .client
            .write(keys.iter().fold(Transaction::new(), |write, key| write.put(key, key)))
            .await?;
        let http = system.create_http(NodeId::Ledger(0));
        let (_, read) = read_json(http.send_post("/v1/records/read", &json!({ "keys": keys }))?)?;
        let mut listed: Vec<Value> = Vec::new();
        loop {
            let after = listed.last().map_or("", |record| record["key"].as_str().unwrap());
            let page =
                http.get_json(&format!("/v1/records/list?prefix=0&limit=400&after={after}"))?;
            listed.extend(page["records"].as_array().unwrap().clone());
            if page["has_more"] == false {
                break;
            }
        }
        assert_eq!((listed.len(), &read["records"]), (MAX_RECORDS, &json!(listed)));
        Ok(())
    });
}

#[test]
fn forwards_a_transaction_to_the_leader_and_applies_it_once() {
    run_system(
        |options| options.replica_count = 1,
        async |system| {
            let sign_deposit = async || {
                let deposit = Transaction::new().add("wallet", 5);
                let (keys, operations) = deposit.to_keys_and_operations()?;
                system
                    .sign_body(
                        "client",
                        Body::Write { keys, operations: operations.to_vec().into() },
                    )
                    .await
            };
            let deposit = sign_deposit().await?;
            let http = system.create_http(REPLICA);
            let receipt_path = format!("/v1/transactions/{}", deposit.id);
            assert_eq!(http.get_json(&receipt_path)?["receipt"], Value::Null);
            let (status, receipt) = read_json(http.submit_transaction(&deposit.encoding)?)?;
            assert_eq!((status, &receipt["effect"]), (200, &json!({"kind": "done"})));
            for node in system.list_ledgers() {
                let again =
                    read_json(system.create_http(node).submit_transaction(&deposit.encoding)?)?;
                assert_eq!(again, (200, receipt.clone()));
            }
            assert_eq!(http.get_json(&receipt_path)?["receipt"], receipt);

            // The first copy goes to a leader that never answers.
            let (deposit, leader) = (sign_deposit().await?, system.find_leader(TIMEOUT)?);
            system.pause_node(leader)?;
            assert_eq!(http.submit_transaction(&deposit.encoding)?.status(), 200);
            system.resume_node(leader)?;
            system.client.delegate("match").keys(["wallet"]).detached().await?;
            assert_refused(
                http.submit_transaction(&sign_deposit().await?.encoding),
                409,
                "delegated",
                "wallet",
            );
            assert_eq!(system.client.read(["wallet"]).await?.get_integer("wallet"), Some(10));
            Ok(())
        },
    );
}

#[test]
fn resumes_event_streams_on_another_node_from_the_last_event_id() {
    run_system(keep_defaults, async |system| {
        let [first, second] = [0, 1].map(|index| system.create_http(NodeId::Ledger(index)));
        let mut records = first.open_events("/v1/records/watch?prefix=item/", None)?;
        let mut outcomes = first.open_events("/v1/outcomes/watch", None)?;
        let start_height = system.client.get_height().await?;
        for (name, result) in [("one\n\ndata: 1", b"1"), ("two", b"2")] {
            let game = system.client.delegate(name).keys(["item/sword", "score"]).await?;
            game.finish_with_result(Transaction::new().put("item/sword", result), result).await?;
        }

        let has_value =
            |event: &(String, u64, Value), value: &str| event.2["records"][0]["value"] == value;
        let (name, height, event) = records.find(|event| has_value(event, "MQ==")).unwrap();
        assert_eq!((name.as_str(), &event["height"]), ("block", &json!(height)));
        assert_eq!(event["records"].as_array().unwrap().len(), 1);
        let resumed = second.open_events("/v1/records/watch?prefix=item/&after=0", Some(height))?;
        let resumed: Vec<_> = resumed.take(5).collect();
        assert!(resumed.iter().map(|event| event.1).eq(height + 1..=height + 5));
        assert_eq!(resumed, records.take(5).collect::<Vec<_>>());

        let (name, cursor, outcome) = outcomes.next().unwrap();
        assert_eq!(
            (name.as_str(), cursor, &outcome["name"]),
            ("outcome", 1, &json!("one\n\ndata: 1"))
        );
        let next = second.open_events("/v1/outcomes/watch", Some(cursor))?.next().unwrap();
        assert_eq!(next, outcomes.next().unwrap());
        assert_eq!(second.get_json("/v1/outcomes")?["outcomes"], json!([outcome, next.2]));

        let delegation =
            second.open_events(&format!("/v1/delegations/1/watch?after={start_height}"), None)?;
        let mut states = delegation
            .filter_map(|event| event.2["delegations"][0]["state"].as_str().map(str::to_owned));
        assert_eq!([states.next().unwrap(), states.next().unwrap()], ["active", "returned"]);
        Ok(())
    });
}

#[test]
fn carries_the_binary_protocol_over_websocket_and_allows_other_origins() {
    run_system(keep_defaults, async |system| {
        system.client.write(Transaction::new().put("key", "value")).await?;
        let http = system.create_http(NodeId::Ledger(0));
        let address = http.base_url.trim_start_matches("http://");
        let stream = std::net::TcpStream::connect(address)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        let (mut socket, _) = tungstenite::client(format!("ws://{address}/v1/socket"), stream)?;
        let mut exchange = |payload: Vec<u8>| -> Result<_> {
            socket.send(Message::binary(payload))?;
            crate::websocket::read_payload(&mut socket)
        };
        let chain_id = system.get_profile().chain_id;
        Hello::decode(&exchange(Hello { chain_id, nonce: [0; 16] }.encode())?, chain_id)?;
        // Each request is above the size that counts as a large input.
        for id in 0..100 {
            let keys = std::iter::once("key".to_owned()).chain(vec!["k".repeat(200); 500]);
            let query = Query::Records(KeyList::new(keys)?);
            let request =
                LedgerRequest::Query { id, consistency: Consistency::Linearizable, query };
            let response = decode_value(&exchange(encode_value(&request))?)?;
            let LedgerResponse::Answer { answer: Answer::Records(records), .. } = response else {
                panic!("{response:?}")
            };
            assert_eq!(records.values.get_value(0), Some(&b"value"[..]));
        }
        let response: LedgerResponse = decode_value(&exchange(vec![255; 8])?)?;
        assert!(
            matches!(response, LedgerResponse::Disconnect(error) if error.get_code() == "malformed")
        );

        for path in ["/v1/status", "/v1/delegations/1"] {
            let request = http
                .agent
                .get(format!("{}{path}", http.base_url))
                .header("Origin", "https://game.example");
            assert_eq!(request.call()?.headers()["access-control-allow-origin"], "*");
        }
        Ok(())
    });
}
