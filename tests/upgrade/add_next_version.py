"""Turns the source tree in the current directory into a next release, which only tests run.

It changes a rule, a table, a feed event, a standby record and an SDK response in the ways that
docs/internals/architecture.md prescribes. The current release cannot decode any of them.
"""

import re
from pathlib import Path


def replace_text(file_name, pattern, replacement):
    path = Path("crates", file_name)
    text, count = re.subn(pattern, replacement, path.read_text(), count=1, flags=re.DOTALL)
    if count == 0:
        raise SystemExit(f"{path} no longer matches {pattern!r}: update {__file__}")
    path.write_text(text)


def insert_before(file_name, anchor, text):
    replace_text(file_name, re.escape(anchor), lambda match: f"{text}\n{match[0]}")


def append_member(file_name, declaration, member):
    pattern = rf"{declaration}\b[^{{]*\{{.*?(?=\n\}}\n)"
    replace_text(file_name, pattern, lambda match: f"{match[0]}\n{member},")


def raise_versions():
    append_member("protocol/src/block.rs", "enum BlockVersion", "Eight = 8")
    replace_text("protocol/src/block.rs", "Self::Seven;", "Self::Eight;")
    replace_text("protocol/src/block.rs", r"Self::Seven\]", "Self::Seven, Self::Eight]")
    replace_text("protocol/src/version.rs", "min: 6, max: BlockVersion", "min: 7, max: BlockVersion")
    replace_text("protocol/src/wire/mod.rs", "const WIRE_VERSION: u16 = 5", "const WIRE_VERSION: u16 = 6")


def add_rule_and_table():
    """Each block stores its height in a new table, and sends each lease a new event."""
    append_member("ledger-state/src/rules.rs", "\ndefine_rules", "announces_blocks: Eight")
    insert_before("ledger-state/src/tables/mod.rs", "pub upgrades:", "pub last_height: crate::store::ByteMap,")
    insert_before(
        "ledger-state/src/execute/mod.rs",
        "self.run_cleanup();",
        """if self.state.get_rules().announces_blocks {
            let height = self.get_height();
            self.state.maps.last_height.insert_encoded(&[], &height);
            for lease in self.state.iterate_leases() {
                self.log.push_event(lease.info.id, leasehold_protocol::LeaseEvent::NextVersion);
            }
        }""",
    )


def add_feed_event():
    append_member("protocol/src/feed.rs", "enum LeaseEvent", "NextVersion")
    append_member("executor/src/engine/standby/groups.rs", "struct Groups", "pub has_next_version: bool")
    insert_before(
        "executor/src/engine/events.rs",
        "LeaseEvent::GroupEnded(",
        "LeaseEvent::NextVersion => self.standby.groups.has_next_version = true,",
    )


def add_standby_record():
    """A primary sends it once its feed has shown the active version. A standby logs the first."""
    append_member("protocol/src/wire/stream.rs", "enum StreamRecord", "NextVersion")
    insert_before(
        "executor/src/engine/standby/groups.rs",
        "self.groups.values_mut().for_each(|group| group.run_period(",
        """if self.has_next_version {
            self.groups.values_mut().for_each(|group| group.send_next_record(context));
        }""",
    )
    insert_before(
        "executor/src/engine/standby/group.rs",
        "pub fn run_period(",
        """pub fn send_next_record(&mut self, context: &mut StandbyContext<'_>) {
            let gate = self.get_gate(context.channels);
            self.iterate_streams_mut().for_each(|stream| stream.send_next_record(gate));
        }""",
    )
    insert_before(
        "executor/src/engine/standby/stream.rs",
        "pub fn run_period(",
        """pub fn send_next_record(&mut self, gate: &mut Gate) {
            if let Some(buffer) = gate.find_stream(self.id).filter(|_| !self.is_closed) {
                buffer.append_record(&StreamRecord::NextVersion);
            }
        }""",
    )
    insert_before(
        "executor/src/engine/standby/replica.rs",
        "StreamRecord::Empty =>",
        """StreamRecord::NextVersion => {
            static FIRST: std::sync::Once = std::sync::Once::new();
            FIRST.call_once(|| tracing::info!("received a record of the next version"));
        }""",
    )


def add_sdk_response():
    """A ledger node precedes each receipt with it, if the connection's version has it."""
    append_member("protocol/src/wire/ledger.rs", "enum LedgerResponse", "NextVersion")
    connection = "ledger/src/connection.rs"
    append_member(connection, "struct Connection", "wire_version: u16")
    insert_before(connection, "operation: None,", "wire_version: 0,")
    insert_before(
        connection,
        "Hello::decode(",
        "connection.wire_version = Hello::negotiate_version(&payload, 5..=6).map_or(0, |pair| pair.1);",
    )
    insert_before(
        connection,
        "append_value(&mut self.output, &response);",
        """if self.wire_version >= 6 && matches!(response, LedgerResponse::Receipt { .. }) {
            append_value(&mut self.output, &LedgerResponse::NextVersion);
        }""",
    )
    insert_before(
        "executor/src/engine/events.rs", "LedgerResponse::ReportedUnreachable(", "LedgerResponse::NextVersion => {}"
    )


raise_versions()
add_rule_and_table()
add_feed_event()
add_standby_record()
add_sdk_response()
