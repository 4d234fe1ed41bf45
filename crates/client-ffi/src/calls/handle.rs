//! The methods of a handle.

use leasehold_client::{Delegation, Recipients, Result, TokenOptions};

use super::open::Payment;
use super::token::read_token_options;
use super::{Call, Output, to_call};
use crate::arguments::Arguments;

/// Returns `None` if there is no such method.
pub fn create_handle_call(
    handle: Delegation,
    method: &str,
    arguments: &mut Arguments,
) -> Result<Option<Call>> {
    Ok(Some(match method {
        "read" => Box::pin(async move { handle.read().await.map(Output::State) }),
        "resume" => Box::pin(async move { handle.resume().await.map(Output::State) }),
        "revoke" => to_call(async move { handle.revoke().await }),
        "abandon" => to_call(async move { handle.close().await }),
        "extend" => {
            let duration = arguments.take("duration_ms")?;
            to_call(async move { handle.extend(duration).await })
        }
        "add_keys" => {
            let mut builder = handle.add_keys(arguments.take::<Vec<String>>("keys")?);
            if let Some(transaction) = arguments.take("transaction")? {
                builder = builder.transaction(transaction);
            }
            for Payment { source, target, amount } in arguments.take_or("fees", Vec::new())? {
                builder = builder.fee(source, target, amount);
            }
            for Payment { source, target, amount } in arguments.take_or("refunds", Vec::new())? {
                builder = builder.refund(source, target, amount);
            }
            to_call(
                builder.request_id(arguments.take_or("request_id", String::new())?).into_future(),
            )
        }
        "replace_program" => {
            let hash = arguments.take("hash")?;
            to_call(async move { handle.replace_program(hash).await })
        }
        "close_slots" => {
            let slots: Vec<_> = arguments.take("slots")?;
            to_call(async move { handle.close_slots(slots).await })
        }
        "reset_slot" => {
            let (slot, generation) = (arguments.take("slot")?, arguments.take("generation")?);
            to_call(async move { handle.reset_slot(slot, generation).await })
        }
        "renew_token" => {
            let token: String = arguments.take("token")?;
            to_call(async move { handle.renew_token(token).await })
        }
        "send_message" => {
            let payload: Box<[u8]> = arguments.take("payload")?;
            let mut recipients = match arguments.take::<Option<Vec<_>>>("slots")? {
                Some(slots) => Recipients::from_slots(&slots)?,
                None => Recipients::EVERYONE,
            };
            arguments.take_into("observers", &mut recipients.has_observers)?;
            to_call(async move { handle.send_message(recipients, &payload).await })
        }
        // The remaining methods complete at once.
        "request_checkpoint" => to_call(async move {
            handle.request_checkpoint();
            Ok(())
        }),
        "close" => to_call(async move {
            handle.detach();
            Ok(())
        }),
        // TypeScript has no cancellation.
        #[cfg(not(target_family = "wasm"))]
        "disown" => to_call(async move {
            handle.disown();
            Ok(())
        }),
        "issue_token" => {
            let slot = arguments.take("slot")?;
            let options = read_token_options(arguments)?;
            to_call(async move { handle.issue_token(slot, &options) })
        }
        "issue_observer_token" => {
            let mut validity = TokenOptions::default().validity;
            arguments.take_into("validity_ms", &mut validity)?;
            let delay = arguments.take_or("delay_ms", std::time::Duration::ZERO)?;
            let may_read_private = arguments.take_or("may_read_private", false)?;
            to_call(async move {
                match may_read_private && delay.is_zero() {
                    true => handle.issue_private_observer_token(validity),
                    false => handle.issue_delayed_token(delay, validity),
                }
            })
        }
        _ => return Ok(None),
    }))
}
