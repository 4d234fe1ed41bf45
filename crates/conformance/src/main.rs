//! The Rust SDK's adapter. `tests/conformance/README.md` has the commands.

use std::collections::HashMap;
use std::future::IntoFuture;
use std::time::Duration;

use leasehold_client::protocol::{ChangeBlock, EndReason, Height, Outcome, ProgramChange};
use leasehold_client::{
    Applied, Client, Delegation, Error, Event, EventStream, HandleBuilder, Recipients,
    RecordingFrame, Result, Rule, State, TokenOptions, Transaction, TransactionBuffer,
};
use tokio::io::{AsyncBufReadExt, BufReader};

struct Adapter {
    client: Client,
    handles: HashMap<String, Handle>,
}

struct Handle {
    game: Delegation,
    events: EventStream,
    /// The state after the events that were taken.
    copy: State,
    last_applied: Option<Applied>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let client = Client::from_file(std::env::args().nth(1).ok_or("expected a profile's path")?)?;
    let mut adapter = Adapter { client, handles: HashMap::new() };
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match adapter.run_command(&line.split(' ').collect::<Vec<_>>()).await {
            Ok(result) => println!("ok {result}"),
            Err(error) => println!("error {} {error}", error.get_code()),
        }
    }
    Ok(())
}

impl Adapter {
    async fn run_command(&mut self, words: &[&str]) -> Result<String> {
        let client = &self.client;
        match *words {
            ["write", ref operations @ ..] => {
                Ok(client.write(build_transaction(operations)).await?.to_string())
            }
            ["read", ref keys @ ..] => {
                Ok(format_values(client.read(keys).await?.iter().map(|record| record.value)))
            }
            ["is_private", key] => {
                Ok(client.read([key]).await?.iter().all(|record| record.is_private).to_string())
            }
            ["held", key] => Ok(client
                .read([key])
                .await?
                .iter()
                .map(|record| record.held_credit)
                .sum::<u64>()
                .to_string()),
            ["hold_reason", key] => {
                let hold = client.read([key]).await?.records.metadata[0].hold_reason;
                let hold = hold.expect("the key has a held credit");
                let number = hold.get_delegation().map_or("-".to_owned(), |it| it.to_string());
                Ok(format!("{} {number} {}", hold.get_name(), hold.get_deadline().is_some()))
            }
            ["placement", name] => {
                let info = client.get_delegation_by_name(name).await?;
                let standby = info.standby.as_deref().unwrap_or("-");
                Ok(format!("{} {} {standby}", info.assignment.number, info.executor))
            }
            ["deploy", path] => {
                let module = std::fs::read(path).expect("the suite names an existing file");
                Ok(client.deploy_program(&module).await?.to_string())
            }
            ["resume_with", number, hash, fuel] => {
                let change = ProgramChange {
                    hash: Some(parse_word(hash)),
                    fuel_limit: Some(parse_word(fuel)),
                };
                let successor =
                    client.resume_with_program(parse_word(number), Default::default(), change);
                Ok(successor.await?.number.to_string())
            }
            ["outcome", name] => {
                let mut feed = client.follow_outcomes(None, None);
                loop {
                    let entry = feed.next_outcome().await?;
                    if entry.name == name {
                        return Ok(match entry.outcome {
                            Outcome::Finished { result } => {
                                format!("finished {}", hex::encode(result))
                            }
                            Outcome::TimedOut => "timed_out".to_owned(),
                            Outcome::Abandoned(_) => "abandoned".to_owned(),
                        });
                    }
                }
            }
            ["changes", prefix, after, last_height] => {
                let mut feed = client.follow_changes(prefix, parse_height(after));
                let (mut blocks, mut height) = (Vec::new(), None);
                while height < parse_height(last_height) {
                    let batch = feed.next_batch().await?;
                    height = batch.get_resume_height();
                    blocks.push(batch.block);
                }
                Ok(format_changes(&blocks))
            }
            ["history", key, after] => {
                let mut page = client.read_history(key, parse_height(after)).await?;
                let mut blocks = page.blocks;
                while page.next_after.is_some() {
                    page = client.read_history(key, page.next_after).await?;
                    blocks.append(&mut page.blocks);
                }
                Ok(format_changes(&blocks))
            }
            ["recording", name, ref token @ ..] => {
                let holder = token.first().map(|token| client.with_token(token)).transpose()?;
                let mut recording = holder.as_ref().unwrap_or(client).read_recording(name);
                let mut words = Vec::new();
                while let Some(frame) = recording.next_frame().await? {
                    words.push(format_frame(&frame));
                }
                Ok(words.join(" "))
            }
            ["delegate", handle, name, keys, options, ref operations @ ..] => {
                let builder = client.delegate(name).keys(keys.split(','));
                let builder = builder.transaction(build_transaction(operations));
                let tick_rate =
                    options.split(',').find_map(|option| option.strip_prefix("tick_hz="));
                let tick_period = tick_rate.map(|rate| Duration::from_secs(1) / parse_word(rate));
                let builder = options.split(',').fold(builder, |builder, option| {
                    match option.split_once('=').unwrap_or((option, "")) {
                        ("executor", executor) => builder.executor(executor),
                        ("interval_ms", text) => {
                            builder.checkpoint_interval(Duration::from_millis(parse_word(text)))
                        }
                        ("fee", text) => {
                            let words: Vec<_> = text.split(':').collect();
                            builder.fee(words[0], words[1], parse_word(words[2]))
                        }
                        ("private", prefix) => builder.private(prefix),
                        ("temporary", prefix) => builder.temporary(prefix),
                        ("remainder", text) => {
                            let (prefix, target) = text.split_once(':').expect("it has two words");
                            builder.remainder(prefix, target)
                        }
                        ("auto_resume", _) => builder.auto_resume(true),
                        ("standby", _) => builder.standby(true),
                        ("reassign", _) => builder.reassign(true),
                        ("queue_ms", ms) => {
                            builder.max_queue_delay(Duration::from_millis(parse_word(ms)))
                        }
                        ("recovery_ms", ms) => {
                            builder.recovery_timeout(Duration::from_millis(parse_word(ms)))
                        }
                        ("prefix", prefix) => builder.prefix(prefix),
                        ("program", hash) => builder.program(parse_word(hash), tick_period),
                        ("tick_hz", _) => builder,
                        ("seed", seed) => builder.random_seed(parse_word(seed)),
                        ("fuel", fuel) => builder.fuel(parse_word(fuel)),
                        ("record", _) => builder.record(true),
                        ("replay", _) => builder.replay(true),
                        ("subscribe", _) => builder.subscribe(),
                        _ => panic!("the option {option} is unknown"),
                    }
                });
                self.add_handle(handle, builder).await
            }
            ["attach", handle, name] => self.add_handle(handle, client.attach(name)).await,
            ["join", handle, token] => {
                self.add_handle(handle, client.join(token).subscribe()).await
            }
            [command, handle, ref arguments @ ..] => {
                let handle = self.handles.get_mut(handle).expect("the handle was opened");
                handle.run_command(command, arguments).await
            }
            _ => panic!("the command {words:?} is unknown"),
        }
    }

    async fn add_handle<T>(&mut self, name: &str, builder: HandleBuilder<T>) -> Result<String>
    where
        HandleBuilder<T>: IntoFuture<Output = Result<Delegation>>,
    {
        let events = self.client.create_event_stream();
        let game = builder.events(&events, 0).await?;
        let number = game.get_number().to_string();
        self.handles.insert(
            name.to_owned(),
            Handle { copy: game.get_snapshot().clone(), game, events, last_applied: None },
        );
        Ok(number)
    }
}

impl Handle {
    async fn take_event(&mut self) -> Result<Event> {
        let (_, event) = self.events.next_event().await;
        match &event {
            Event::Opened(state) => self.copy = State::clone(state),
            Event::RolledBack { rollback, .. } => self.copy = rollback.state.clone(),
            Event::Update(update) => self.copy.apply_update(update)?,
            _ => {}
        }
        Ok(event)
    }

    /// Returns false after a rollback.
    async fn increment_copy(&mut self, key: &str) -> Result<bool> {
        let value = self.copy.get_integer(key).expect("the record is an integer") + 1;
        let mut buffer = TransactionBuffer::new();
        buffer.put(self.game.get_record_index(key)?, &value.to_le_bytes());
        let number = match self.game.submit(&buffer) {
            Err(Error::RolledBack(_)) => u64::MAX,
            result => result?,
        };
        loop {
            match self.take_event().await? {
                Event::Applied { first, count, .. } if first + u64::from(count) > number => {
                    return Ok(true);
                }
                Event::RolledBack { .. } => return Ok(false),
                Event::Rejected { error, .. } | Event::Closed(error) => return Err(*error),
                _ => {}
            }
        }
    }

    async fn run_command(&mut self, command: &str, arguments: &[&str]) -> Result<String> {
        let game = &self.game;
        match (command, arguments) {
            ("apply", operations) => {
                let applied = game.apply(build_transaction(operations)).await?;
                return Ok(self.last_applied.insert(applied).sequence.to_string());
            }
            ("increment", [key, count]) => {
                for _ in 0..parse_word(count) {
                    while !self.increment_copy(key).await? {
                        self.game.acknowledge_rollback();
                    }
                }
            }
            ("call", [input]) => {
                let reply = game.call(input.as_bytes()).await?.reply.unwrap_or_default();
                return Ok(String::from_utf8_lossy(&reply).into_owned());
            }
            ("add_keys", [keys, operations @ ..]) => {
                game.add_keys(keys.split(',')).transaction(build_transaction(operations)).await?;
            }
            ("add_paying_key", [key, wallet, pool, amount, id]) => {
                game.add_keys([key]).fee(wallet, pool, parse_word(amount)).request_id(*id).await?;
            }
            ("copy", []) => {
                // The stream has every earlier update before this read's answer.
                let expected = game.read().await?;
                while self.copy.sequence < expected.sequence || self.copy.keys != expected.keys {
                    self.take_event().await?;
                }
                return Ok(format_records(&self.copy).join(" "));
            }
            ("commit", []) => {
                game.request_checkpoint();
                self.last_applied.take().expect("a transaction was applied").committed().await?;
            }
            ("finish", [result, operations @ ..]) => {
                game.finish_with_result(build_transaction(operations), result.as_bytes()).await?;
            }
            ("replace_program", [hash]) => game.replace_program(parse_word(hash)).await?,
            ("reset_slot", [slot]) => {
                return Ok(game.reset_slot(parse_word(slot), None).await?.to_string());
            }
            ("renew_token", [token]) => game.renew_token(token).await?,
            ("revoke", []) => game.revoke().await?,
            ("abandon", []) => game.close().await?,
            ("state", []) => return Ok(format_state(&*game.read().await?)),
            ("resume", []) => return Ok(format_state(&*game.resume().await?)),
            ("acknowledge", []) => {
                return Ok(format_state(&game.acknowledge_rollback().expect("a rollback").state));
            }
            ("token", &[slot, key]) => {
                return game
                    .issue_token(parse_word(slot), &TokenOptions::from_rules([Rule::put(key)]));
            }
            ("sender_token", [slot]) => {
                let options = TokenOptions { may_send: true, ..TokenOptions::default() };
                return game.issue_token(parse_word(slot), &options);
            }
            ("send", [text, recipients @ ..]) => {
                let recipients = match recipients {
                    [] => Recipients::EVERYONE,
                    ["observers"] => Recipients::OBSERVERS,
                    slots => Recipients::from_slots(&Vec::from_iter(
                        slots.iter().copied().map(parse_word),
                    ))?,
                };
                game.send_message(recipients, text.as_bytes()).await?;
            }
            ("connected", []) => {
                return Ok(
                    Vec::from_iter(game.list_connected_slots().iter().map(u8::to_string)).join(" ")
                );
            }
            ("leave", []) => game.detach(),
            ("observer_token", []) => return game.issue_observer_token(Duration::from_secs(3600)),
            ("observer_token", [delay_ms]) => {
                let delay =
                    Duration::from_millis(delay_ms.parse().expect("DELAY_MS is an integer"));
                return game.issue_delayed_token(delay, Duration::from_secs(3600));
            }
            ("event", [event_type]) => loop {
                if let Some(text) = describe_event(event_type, self.take_event().await?) {
                    return Ok(text);
                }
            },
            _ => panic!("the command {command} is unknown"),
        }
        Ok(String::new())
    }
}

fn describe_event(event_type: &str, event: Event) -> Option<String> {
    Some(match (event_type, event) {
        ("update", Event::Update(update)) => {
            format!("{} {}", update.writer?, update.list_changed_keys().join(" "))
        }
        ("presence", Event::Presence { slot, is_connected }) => format!("{slot} {is_connected}"),
        ("message", Event::Message { writer, payload }) => {
            let writer = writer.map_or("-".to_owned(), |slot| slot.to_string());
            format!("{writer} {}", String::from_utf8_lossy(&payload))
        }
        ("connection", Event::Connection(state)) => format!("{state:?}").to_lowercase(),
        ("rolled_back", Event::RolledBack { rollback, .. }) => format_state(&rollback.state),
        ("ended", Event::Ended(info)) => match info.end.as_ref()?.reason {
            EndReason::TimedOut => "timed_out".to_owned(),
            EndReason::LeaseExpired => "lease_expired".to_owned(),
            EndReason::ProgramFailed => "program_failed".to_owned(),
            reason => format!("{reason:?}").to_lowercase(),
        },
        ("standby", Event::Standby(name)) => name.as_deref().unwrap_or("-").to_owned(),
        ("failed_over", Event::FailedOver { previous_executor, executor }) => {
            format!("{previous_executor} {executor}")
        }
        ("closed", Event::Closed(reason)) => reason.get_code().to_owned(),
        ("opened", Event::Opened(_)) | ("replayed", Event::Replayed { .. }) => String::new(),
        _ => return None,
    })
}

fn format_records(state: &State) -> Vec<String> {
    let format_record = |(key, value)| format!("{key}={}", format_values([value]));
    let mut records: Vec<_> = state.iter().map(format_record).collect();
    records.sort();
    records
}

fn format_frame(frame: &RecordingFrame) -> String {
    let writer = frame.update.as_ref().and_then(|update| update.writer);
    let mut changed_keys = frame.list_changed_keys();
    changed_keys.sort_unstable();
    let fields = [
        frame.sequence.to_string(),
        writer.map_or("-".into(), |slot| slot.to_string()),
        format_values([frame.input.as_deref()]),
        frame.missed_count.to_string(),
        changed_keys.join(","),
        format_records(&frame.state).join(","),
    ];
    fields.join(":")
}

fn parse_word<T: std::str::FromStr<Err: std::fmt::Debug>>(word: &str) -> T {
    word.parse().expect("the suite sends valid words")
}

fn build_transaction(operations: &[&str]) -> Transaction {
    operations.iter().fold(Transaction::new(), |transaction, operation| {
        match operation.split(':').collect::<Vec<_>>()[..] {
            ["put", key, value] => transaction.put(key, value),
            ["patch", key, offset, value] => transaction.patch(key, parse_word(offset), value),
            ["delete", key] => transaction.delete(key),
            ["add", key, delta] => transaction.add(key, parse_word(delta)),
            ["transfer", source, target, amount] => {
                transaction.transfer(source, target, parse_word(amount))
            }
            ["credit", source, target, amount] => {
                transaction.credit(source, target, parse_word(amount))
            }
            ["expect_value", key, value] => transaction.expect_value(key, value),
            ["expect_version", key, version] => {
                transaction.expect_version(key, parse_word(version))
            }
            ["release", key] => transaction.release(key),
            ["expect_absent", key] => transaction.expect_absent(key),
            _ => panic!("the operation {operation} is unknown"),
        }
    })
}

fn format_values<'a>(values: impl IntoIterator<Item = Option<&'a [u8]>>) -> String {
    values
        .into_iter()
        .map(|value| value.map_or("-".to_owned(), hex::encode))
        .collect::<Vec<_>>()
        .join(" ")
}

fn format_state(state: &State) -> String {
    format!("{} {}", state.sequence, format_values(state.values.iter()))
}

fn parse_height(word: &str) -> Option<Height> {
    (word != "-").then(|| Height(parse_word(word)))
}

fn format_changes(blocks: &[ChangeBlock]) -> String {
    let words = blocks.iter().flat_map(|block| &block.changes).map(|change| {
        let value = format_values([change.value.as_deref()]);
        let version = change.version.map_or("-".to_owned(), |version| version.to_string());
        let lock = change.delegation.map_or("-".to_owned(), |number| number.to_string());
        let (key, cause) = (&change.key, change.cause.get_name());
        format!("{key}:{value}:{version}:{cause}:{lock}:{}", change.held_credit)
    });
    words.collect::<Vec<_>>().join(" ")
}
