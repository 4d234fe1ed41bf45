//! A subscriber that stops reading gets an explicit error, and delays nobody.

use std::io::Write;
use std::net::TcpStream;

use futures_util::future::try_join_all;
use leasehold_client::{Event, Transaction};
use leasehold_cluster::NodeId;
use leasehold_protocol::limits::MAX_RECORD_BYTES;
use leasehold_protocol::wire::ExecutorResponse;
use leasehold_protocol::{Error, Sequence, WatchFilter};

use crate::support::*;

#[test]
fn disconnects_a_slow_subscriber_with_a_reason_and_serves_the_fast_one() {
    const UPDATE_COUNT: u64 = 4000;
    run_system(keep_defaults, async |system| {
        let game = system
            .client
            .delegate("match")
            .keys(["state"])
            .placement(require_executor(EXECUTORS[0]))
            .await?;
        let assignment = game.get_placement().assignment;
        let mut slow = RawChannel::open(system, EXECUTORS[0], assignment, None).await?;
        let events = system.client.create_event_stream();
        let _fast = system
            .client
            .attach("match")
            .read_only()
            .subscribe()
            .dedicated_connection()
            .events(&events, 0)
            .await?;

        let memory_bytes = system.get_usage(EXECUTORS[0]).peak_memory_bytes;
        for sequence in 1..=UPDATE_COUNT {
            let applied = game
                .apply(Transaction::new().put("state", vec![sequence as u8; MAX_RECORD_BYTES]))
                .await?;
            let update = loop {
                if let (_, Event::Update(update)) = events.next_event().await {
                    break update;
                }
            };
            assert_eq!(update.sequence, sequence);
            if sequence == UPDATE_COUNT {
                applied.committed().await?;
            }
        }
        let growth_bytes = system.get_usage(EXECUTORS[0]).peak_memory_bytes - memory_bytes;
        assert!(
            growth_bytes < UPDATE_COUNT * MAX_RECORD_BYTES as u64 / 3,
            "it grew by {growth_bytes} bytes"
        );

        let mut received_count = 0;
        let count_updates = |response: &ExecutorResponse| {
            if let ExecutorResponse::Update { update, .. } = *response {
                received_count += 1;
                assert_eq!(update.sequence, received_count, "an update was skipped");
            }
            false
        };
        assert_eq!(
            slow.receive_until(count_updates).await.unwrap_err().downcast::<Error>()?,
            Error::SlowConsumer
        );
        assert!(received_count < UPDATE_COUNT);

        system.kill_node(EXECUTORS[0])?;
        system.wait_for_end(assignment.number).await?;
        system.client.write(Transaction::new().delete("state")).await?;
        let kept = system.client.get_checkpoint(assignment.number).await?;
        assert_eq!(
            (kept.sequence, kept.get_value("state").unwrap()[0]),
            (Sequence(UPDATE_COUNT), UPDATE_COUNT as u8)
        );
        Ok(())
    });
}

#[test]
fn ends_a_watch_that_is_behind_the_retained_history_with_a_gap() {
    run_system(keep_defaults, async |system| {
        let matches =
            Matches::start(&system.client, MatchOptions { count: 1, ..Default::default() }).await?;
        let filter = WatchFilter::Prefix("match/".to_owned());
        let start_height = system.client.get_height().await?;
        let mut fast = system.client.watch(filter.clone(), Some(start_height)).await?;
        let mut slow = system.client.watch(filter.clone(), Some(start_height)).await?;
        let http = system.create_http(NodeId::Ledger(0));
        let mut blocks = Vec::new();
        while http.get_json(&format!("/v1/blocks/{}", start_height - 1)).is_ok() || blocks.len() < 5
        {
            blocks.push(fast.next_block().await?);
        }
        for _ in 0..5 {
            blocks.push(fast.next_block().await?);
        }
        assert!(
            blocks
                .iter()
                .map(|block| block.height)
                .eq((start_height + 1).iterate_through(fast.get_height()))
        );

        for expected in &blocks {
            match slow.next_block().await {
                Ok(block) => assert_eq!(&block, expected),
                Err(error) => assert_eq!(error.get_code(), "gap"),
            }
        }
        let mut late = system.client.watch(filter, Some(start_height)).await?;
        assert_eq!(get_error_code(late.next_block().await), "gap");
        assert_refused(
            http.send_get(&format!("/v1/records/watch?after={start_height}")),
            409,
            "gap",
            "oldest",
        );
        matches.stop_without_reverts().await
    });
}

#[test]
fn watches_that_are_not_read_cost_no_other_client_a_response() {
    const STALLED_WATCH_COUNT: usize = 400;
    run_system(keep_defaults, async |system| {
        let (node, http) = (NodeId::Ledger(0), system.create_http(NodeId::Ledger(0)));
        let url = &system.get_node(node).http;
        let open_stalled_watch = |_| {
            let mut stream = TcpStream::connect(url.trim_start_matches("http://"))?;
            stream.write_all(b"GET /v1/records/watch HTTP/1.1\r\nHost: ledger\r\n\r\n")?;
            anyhow::Ok(stream)
        };
        let _streams: Vec<_> =
            (0..STALLED_WATCH_COUNT).map(open_stalled_watch).collect::<anyhow::Result<_>>()?;
        // Each event has about 2 MB, so one copy per watch would exceed the node's 512 MiB.
        let write_records = |prefix: &str, byte: u8| {
            let put = |all: Transaction, index| {
                all.put(format!("{prefix}{index}"), [byte; MAX_RECORD_BYTES])
            };
            system.client.write((0..8).fold(Transaction::new(), put))
        };
        for round in 0..8 {
            let after = system.client.get_height().await?;
            tokio::try_join!(
                write_records("a/", round),
                write_records("b/", round),
                write_records("c/", round)
            )?;
            http.get_json("/v1/records/list?prefix=a/")?;
            let response = http.send_get(&format!("/v1/records/watch?after={after}"))?;
            assert_eq!(response.status(), 200);
        }
        Ok(())
    });
}

/// After a pause, one round has every connection, so the executor's two threads share the writes.
#[test]
fn answers_each_of_many_connections_in_order_after_a_pause() {
    run_system(keep_defaults, async |system| {
        let open_channel = async |name: String| {
            let builder = system.client.delegate(&name).keys([&name]);
            let info = builder.placement(require_executor(EXECUTORS[0])).detached().await?;
            anyhow::Ok(info.assignment)
        };
        let mut channels = Vec::new();
        for assignment in
            try_join_all((0..200).map(|index| open_channel(format!("m/{index}")))).await?
        {
            channels.push(RawChannel::open(system, EXECUTORS[0], assignment, Some(0)).await?);
        }
        for number in (1..40).step_by(2) {
            system.pause_node(EXECUTORS[0])?;
            try_join_all(channels.iter_mut().map(|channel| channel.send_put(number, b"a"))).await?;
            system.resume_node(EXECUTORS[0])?;
            // These arrive while the first answers are being written, as does a disconnect.
            channels.pop();
            try_join_all(channels.iter_mut().map(|channel| channel.send_put(number + 1, b"b")))
                .await?;
            for channel in &mut channels {
                let mut next_number = number;
                channel
                    .receive_until(|response| {
                        if let &ExecutorResponse::Applied { number, run_length, .. } = response {
                            next_number += u64::from(run_length);
                            assert_eq!(number + 1, next_number);
                        }
                        next_number == number + 2
                    })
                    .await?;
            }
        }
        Ok(())
    });
}
