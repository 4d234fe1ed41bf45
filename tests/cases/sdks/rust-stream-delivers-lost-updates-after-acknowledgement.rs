//! Prints the gold of the kept state, after one move on the successor. The arguments are a profile, and `control` or `trigger`.

use std::time::Duration;

use leasehold_client::{Client, Event, Result, Transaction};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let client = Client::from_file(&arguments[1])?;
    let stream = client.create_event_stream();
    let game = client.attach("match").slot(1).subscribe().events(&stream, 0).await?;
    while !matches!(stream.next_event().await.1, Event::Opened(_)) {}
    client.write(Transaction::new().put("ready", "1")).await?;
    if arguments[2] == "control" {
        while !matches!(stream.next_event().await.1, Event::RolledBack { .. }) {}
    }
    let mut live = loop {
        match game.acknowledge_rollback() {
            Some(rollback) => break rollback.state.clone(),
            None => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    };
    let kept_gold = live.get_integer("gold").unwrap_or(0);
    // One iteration of a server's loop handles a bounded number of events before its next move.
    for _ in 0..50 {
        let event = tokio::time::timeout(Duration::from_secs(2), stream.next_event()).await;
        match event.map(|(_, event)| event) {
            Ok(Event::Update(update)) => live.apply_update(&update)?,
            Ok(Event::Opened(state)) => live = (*state).clone(),
            Ok(Event::RolledBack { rollback, .. }) => live = rollback.state.clone(),
            Ok(_) => {}
            Err(_) => break,
        }
    }
    let gold = live.get_integer("gold").unwrap_or(0) + 1;
    game.apply(Transaction::new().put("gold", gold.to_le_bytes())).await?;
    println!("{kept_gold}");
    Ok(())
}
