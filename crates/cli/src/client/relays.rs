//! The state of a profile's relays, for `status` and `upgrade status`.

use std::time::Duration;

use futures_util::future::join_all;
use leasehold_config::Profile;
use leasehold_protocol::wire::RelayStatus;
use leasehold_rpc::{get_relay_status, limit_duration, request_relay_status};
use serde::Serialize;

use super::output::{format_optional, format_table};
use crate::node_connections::find_public_addresses;

/// A relay that takes longer is shown as unreachable.
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct Relay {
    pub address: String,
    reachable: bool,
    pub safe_to_restart: bool,
    #[serde(flatten)]
    pub status: Option<RelayStatus>,
}

pub async fn read_relays(profile: &Profile) -> anyhow::Result<Vec<Relay>> {
    let connector = profile.create_connector()?;
    let addresses = find_public_addresses(profile, &connector).await?.relays;
    let read_status = async |address: &String| {
        let request = async {
            // A proxy has its own certificate, not a relay's.
            match address.contains('/') || profile.url.is_some() {
                true => {
                    request_relay_status(connector.connect(address).await?, profile.chain_id).await
                }
                false => get_relay_status(&connector, address, profile.chain_id).await,
            }
        };
        limit_duration(RELAY_TIMEOUT, request).await.ok()
    };
    let statuses = join_all(addresses.iter().map(read_status)).await;
    let relays = addresses.iter().enumerate().map(|(index, address)| Relay {
        address: address.clone(),
        reachable: statuses[index].is_some(),
        safe_to_restart: can_stop_relay(index, &statuses),
        status: statuses[index].clone(),
    });
    Ok(relays.collect())
}

/// Whether the other relays have room for its spectators. A single relay has no safer time.
fn can_stop_relay(index: usize, relays: &[Option<RelayStatus>]) -> bool {
    let others = relays.iter().enumerate().filter(|&(other, _)| other != index);
    let free_count: u64 = (others.filter_map(|(_, status)| status.as_ref()))
        .filter(|status| status.is_current)
        .map(|status| u64::from(status.max_spectators.saturating_sub(status.spectator_count)))
        .sum();
    let spectator_count = relays[index].as_ref().map_or(0, |status| status.spectator_count);
    relays.len() == 1 || free_count >= spectator_count.into()
}

/// Returns nothing without relays.
pub(super) fn format_relays(relays: &[Relay]) -> String {
    let rows =
        relays.iter().map(|Relay { address, safe_to_restart, status, .. }| {
            let status = status.as_ref();
            let state = match status {
                None => "unreachable",
                Some(RelayStatus { is_current: false, .. }) => "without blocks",
                Some(_) => "serving",
            };
            [
                format_optional(status.map(|status| &status.name)),
                address.clone(),
                state.to_owned(),
                format_optional(status.map(|status| {
                    format!("{} of {}", status.spectator_count, status.max_spectators)
                })),
                format_optional(status.map(|status| status.delegation_count)),
                if *safe_to_restart { "yes" } else { "no" }.to_owned(),
            ]
        });
    let headings = ["RELAY", "ADDRESS", "STATE", "SPECTATORS", "DELEGATIONS", "SAFE TO RESTART"];
    if relays.is_empty() { String::new() } else { format_table(headings, rows) + "\n\n" }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::{Height, VersionRange};

    use super::*;

    #[test]
    fn stops_a_relay_only_while_the_others_have_room() {
        let create_relay = |is_current, spectator_count| {
            Some(RelayStatus {
                name: String::new(),
                height: Height(1),
                is_current,
                spectator_count,
                max_spectators: 100,
                delegation_count: 1,
                versions: VersionRange::SUPPORTED,
            })
        };
        let can_stop_beside = |other| can_stop_relay(0, &[create_relay(true, 40), other]);
        assert!(can_stop_beside(create_relay(true, 60)));
        assert!(!can_stop_beside(create_relay(true, 61)));
        assert!(!can_stop_beside(create_relay(false, 0)));
        assert!(!can_stop_beside(None));
        assert!(can_stop_relay(0, &[create_relay(true, 40)]));
    }
}
