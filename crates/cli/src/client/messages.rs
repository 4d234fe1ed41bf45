//! Sends a message to a delegation's clients, and prints their presence and messages.

use std::ffi::OsString;

use clap::Args;
use leasehold_api::Base64;
use leasehold_client::{Error, Event, Recipients};
use leasehold_protocol::{DelegationNumber, SlotIndex};
use serde_json::json;

use super::Context;
use super::output::{Result, format_value};
use super::writer::decode_input;

#[derive(Args)]
pub struct SendArguments {
    /// The delegation's number.
    number: DelegationNumber,
    /// The bytes that the recipients get.
    message: OsString,
    /// MESSAGE is base64.
    #[arg(long)]
    base64: bool,
    /// Send to the holders of these slots [default: all slots and the observers]
    #[arg(long = "to", value_name = "SLOT", value_delimiter = ',')]
    slots: Vec<SlotIndex>,
    /// Send to the observers.
    #[arg(long)]
    observers: bool,
}

#[derive(Args)]
pub struct ListenArguments {
    /// The delegation's number.
    number: DelegationNumber,
}

pub(super) async fn send_message(context: &Context, arguments: SendArguments) -> Result {
    let SendArguments { number, message, base64, slots, observers } = arguments;
    let payload = decode_input(&message, base64)?;
    let recipients = match slots.is_empty() && !observers {
        true => Recipients::EVERYONE,
        false => Recipients { has_observers: observers, ..Recipients::from_slots(&slots)? },
    };
    let handle = context.client.attach_exactly(number).read_only().await?;
    let send = async { Ok(handle.send_message(recipients, &payload).await?) };
    context.wait_for("the executor's answer", send).await?;
    context.output.print_value(&json!({ "delegation": number }), |_| {
        format!("sent to the connected recipients of delegation {number}")
    })
}

pub(super) async fn print_events(context: &Context, arguments: ListenArguments) -> Result {
    let events = context.client.create_event_stream();
    let builder = context.client.attach_by_number(arguments.number);
    let _handle = builder.read_only().events(&events, 0).await?;
    loop {
        let (fields, line) = match events.next_event().await.1 {
            Event::Presence { slot, is_connected } => (
                json!({ "type": "presence", "slot": slot, "is_connected": is_connected }),
                format!("slot {slot} {}connected", if is_connected { "" } else { "dis" }),
            ),
            Event::Message { writer, payload } => {
                let prefix = writer.map(|slot| format!(" from slot {slot}")).unwrap_or_default();
                let line = format!("message{prefix}: {}", format_value(&payload));
                (json!({ "type": "message", "writer": writer, "payload": Base64(payload) }), line)
            }
            Event::Closed(reason) if matches!(*reason, Error::Ended(_)) => return Ok(()),
            Event::Closed(reason) => return Err((*reason).into()),
            _ => continue,
        };
        context.output.print_value(&fields, |_| line)?;
    }
}
