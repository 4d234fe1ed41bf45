//! The methods that read and write the ledger.

use leasehold_client::protocol::{
    Consistency, DelegationNumber, KeyList, Placement, ProgramChange, WatchFilter,
};
use leasehold_client::{Client, ReadOptions, Result, TokenOptions};

use super::open::NameOrNumber;
use super::{Call, to_call, to_stream};
use crate::arguments::Arguments;
use crate::create_invalid_error;
use crate::value::ToValue;

const PAGE_LENGTH: u32 = 1000;

/// Returns `None` if there is no such method.
pub fn create_client_call(
    client: Client,
    method: &str,
    arguments: &mut Arguments,
) -> Result<Option<Call>> {
    Ok(Some(match method {
        "read" => {
            let keys = arguments.take("keys")?;
            let consistency = (arguments.take::<Option<_>>("min_height")?)
                .map_or(Consistency::Linearizable, Consistency::MinHeight);
            let options = ReadOptions { consistency, ..ReadOptions::default() };
            to_call(async move { client.read_with_options(keys, options).await })
        }
        "write" => {
            let transaction = arguments.take("transaction")?;
            to_call(async move { client.write(transaction).await })
        }
        "resolve_transaction" => {
            let id = arguments.take("transaction_id")?;
            let height = arguments.take("valid_until_height")?;
            to_call(async move { client.resolve_transaction(id, height).await })
        }
        "wait_until_writable" => {
            let keys: KeyList = arguments.take("keys")?;
            let timeout = arguments.take_or("timeout_ms", std::time::Duration::MAX)?;
            to_call(async move {
                client.wait_until_writable_for(keys.iter().collect::<Vec<_>>(), timeout).await
            })
        }
        "get_delegation" => match arguments.take("delegation")? {
            NameOrNumber::Name(name) => {
                to_call(async move { client.get_delegation_by_name(&name).await })
            }
            NameOrNumber::Number(number) => {
                to_call(async move { client.get_delegation(number).await })
            }
        },
        "list_delegations" => to_call(async move { client.list_delegations().await }),
        "list_leases" => to_call(async move { client.list_leases().await }),
        "get_owner_id" => to_call(async move { Ok(client.get_own_principal().await?.id) }),
        "get_height" => to_call(async move { client.get_height().await }),
        "get_watch_start" => to_call(async move { client.get_watch_start().await }),
        "issue_reader_token" => {
            let validity = arguments.take_or("validity_ms", TokenOptions::default().validity)?;
            to_call(async move { client.issue_reader_token(validity).await })
        }
        "retire_names" => {
            let prefix: String = arguments.take("prefix")?;
            to_call(async move { client.retire_names(prefix).await })
        }
        "deploy_program" => {
            let module: Box<[u8]> = arguments.take("module")?;
            to_call(async move { Ok(client.deploy_program(&module).await?.to_string()) })
        }
        "remove_program" => {
            let hash = arguments.take("hash")?;
            to_call(async move { client.remove_program(hash).await })
        }
        "resume" => {
            let number = DelegationNumber(arguments.take("delegation")?);
            let change = ProgramChange {
                hash: arguments.take("program")?,
                fuel_limit: arguments.take("fuel")?,
            };
            to_call(async move {
                client.resume_with_program(number, Placement::default(), change).await
            })
        }
        "list_records" => create_listing(client, arguments.take("prefix")?),
        "watch" => create_watch(client, arguments)?,
        "follow_outcomes" => {
            let cursor: Option<u64> = arguments.take("after_cursor")?;
            let feed = client.follow_outcomes(arguments.take("owner")?, cursor);
            let stream = to_stream(feed, |feed| {
                Box::pin(async { Ok(Some(feed.next_outcome().await?.to_value())) })
            });
            Box::pin(async { Ok(stream) })
        }
        "follow_changes" => {
            let prefix: String = arguments.take("prefix")?;
            let feed = client.follow_changes(&prefix, arguments.take("after_height")?);
            let stream = to_stream(feed, |feed| {
                Box::pin(async { Ok(Some(feed.next_batch().await?.to_value())) })
            });
            Box::pin(async { Ok(stream) })
        }
        "read_recording" => super::recording::create_recording_call(client, arguments)?,
        "read_history" => {
            let (key, after_height): (String, _) =
                (arguments.take("key")?, arguments.take("after_height")?);
            to_call(async move { client.read_history(&key, after_height).await })
        }
        _ => return Ok(None),
    }))
}

fn create_listing(client: Client, prefix: String) -> Call {
    // The last element is `None` after the last page.
    let stream = to_stream(
        (client, prefix, None, Some(None::<String>)),
        |(client, prefix, height, next)| {
            Box::pin(async {
                let Some(after) = next else { return Ok(None) };
                let page =
                    client.list_records_at(*height, prefix, after.as_deref(), PAGE_LENGTH).await?;
                (*height, *next) = (Some(page.records.height), page.next_after.map(Some));
                Ok(Some(page.records.to_value()))
            })
        },
    );
    Box::pin(async { Ok(stream) })
}

fn create_watch(client: Client, arguments: &mut Arguments) -> Result<Call> {
    let filter = match (arguments.take("prefix")?, arguments.take("delegation")?) {
        (Some(prefix), None) => WatchFilter::Prefix(prefix),
        (None, Some(number)) => WatchFilter::Delegation(number),
        _ => return Err(create_invalid_error("a watch needs either a prefix or a delegation")),
    };
    let after_height = arguments.take("after_height")?;
    Ok(Box::pin(async move {
        let height = match after_height {
            Some(height) => height,
            None => client.get_watch_start().await?,
        };
        Ok(to_stream(client.watch(filter, Some(height)).await?, |watch| {
            Box::pin(async { Ok(Some(watch.next_block().await?.to_value())) })
        }))
    }))
}
