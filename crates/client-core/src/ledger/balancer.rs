//! What a client with one URL does differently. Its node indexes name connections, each of which
//! reaches any voter or replica, so it ignores the indexes that nodes report, and lets whichever node it
//! has reached relay its transactions.

use std::time::Duration;

use leasehold_protocol::{Time, create_no_archive_error};

use super::{LOOKUP_IDLE_TIMEOUT, Ledger, PROBE_INTERVAL, Pool};
use crate::environment::Environment;

/// While the addresses of archives or relays are in use, the ledger is asked again this often.
const ADDRESS_REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// When the ledger is asked for the addresses of the archives and the relays.
#[derive(Default)]
pub(super) struct Discovery {
    request_at: Time,
    refresh_at: Time,
}

impl Ledger {
    pub fn use_load_balancer(&mut self) {
        self.nodes.use_load_balancer();
        self.watch_nodes.use_load_balancer();
    }

    /// Asks one node for the addresses, unless they are recent and `is_urgent` is false. The caller
    /// repeats this for as long as it needs them.
    pub fn request_addresses(&mut self, environment: &mut Environment, is_urgent: bool) {
        let (now, Discovery { request_at, refresh_at }) = (environment.now, &mut self.discovery);
        if now >= *request_at && (is_urgent || now >= *refresh_at) {
            *request_at = now + PROBE_INTERVAL;
            self.close_at = self.close_at.max(now + LOOKUP_IDLE_TIMEOUT);
            self.nodes.request_addresses(environment);
        }
    }

    pub(super) fn discover_archives(&mut self, environment: &mut Environment) {
        if let Some(addresses) = &self.nodes.discovered_archives {
            self.request_addresses(environment, addresses.is_empty());
        }
    }

    pub fn handle_archive_addresses(
        &mut self,
        environment: &mut Environment,
        addresses: Vec<String>,
    ) {
        let now = environment.now;
        self.discovery = Discovery { request_at: now, refresh_at: now + ADDRESS_REFRESH_INTERVAL };
        self.watch_nodes.set_archive_addresses(addresses.clone());
        if self.nodes.set_archive_addresses(addresses) == 0 {
            let error = create_no_archive_error(&[]);
            self.queries.fail_queries(environment, &error, |pool, _| pool == Pool::Archives);
        }
    }
}
