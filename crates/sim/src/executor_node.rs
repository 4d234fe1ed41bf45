//! An executor process: the real engine on simulated connections.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_executor::engine::{
    self, CompilationJob, Engine, EngineConfig, LedgerAction, StreamAction, StreamId,
};
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::{
    ExecutorRequest, ExecutorResponse, LedgerRequest, LedgerResponse, RequestId, StreamStatus,
    decode_messages,
};
use leasehold_protocol::{Body, GroupEpoch, GroupId, NodeIndex, SignedTransaction, Time};
use leasehold_runtime::CompileError;
use rand::Rng;

use crate::archive_links::ArchiveLinks;
use crate::cluster::{ProcessIndex, get_executor_name, parse_address};
use crate::context::{Context, Phase};
use crate::genesis::{CHAIN_ID, get_key};
use crate::network::{ConnectionId, Payload, Side};
use crate::program::instantiate_program;

pub struct ExecutorNode {
    process: ProcessIndex,
    pub engine: Engine,
    archive_links: ArchiveLinks,
    voter_connections: [Option<ConnectionId>; VOTER_COUNT],
    clients: BTreeMap<ConnectionId, engine::ConnectionId>,
    /// The connections to standbys, and whether each has completed its handshake.
    streams: BTreeMap<ConnectionId, (StreamId, bool)>,
    /// The group and the number of the stream on each connection from a primary.
    incoming_streams: BTreeMap<ConnectionId, (GroupId, GroupEpoch)>,
    /// Each finishes at its time.
    compilations: Vec<(Time, CompilationJob)>,
    applied_count: u64,
    last_timeout: Option<Time>,
    pub is_suspended: bool,
    pub is_draining: bool,
}

impl ExecutorNode {
    pub fn start(context: &mut Context, process: ProcessIndex) -> Self {
        // After a reboot the file proves nothing.
        let predecessor = context.recorded_leases.remove(&process).filter(|_| context.rng.random());
        if predecessor.is_some() {
            context.increment_counter("executor.early_expiry");
        }
        let settings = context.cluster.get_settings(process);
        let config = EngineConfig {
            name: get_executor_name(process),
            address: context.cluster.get_address(process),
            region: settings.region.map(str::to_owned),
            zone: settings.zone.map(str::to_owned),
            public_address: None,
            capacity: settings.capacity,
            capacity_bytes: settings.capacity_bytes,
            training_bytes: settings.training_bytes,
            chain_id: CHAIN_ID,
            key: get_key(process),
            voter_count: VOTER_COUNT,
            seed: context.rng.random(),
            is_simulated: true,
            versions: context.draw_release(process),
            predecessor,
        };
        let mut engine = Engine::new(config);
        Self {
            process,
            archive_links: ArchiveLinks::start(&mut engine),
            engine,
            voter_connections: [None; VOTER_COUNT],
            clients: BTreeMap::new(),
            streams: BTreeMap::new(),
            incoming_streams: BTreeMap::new(),
            compilations: Vec::new(),
            applied_count: 0,
            last_timeout: None,
            is_suspended: true,
            is_draining: false,
        }
    }

    pub fn record_exit(mut self, context: &mut Context) {
        self.record_counters(context);
        self.archive_links.record_losses(context, &mut self.engine);
    }

    fn record_counters(&self, context: &mut Context) {
        let counters = self.engine.get_status(Time::ZERO).counters;
        for (name, count) in [
            ("executor.applied_tick", counters.applied_ticks),
            ("executor.modeled_checkpoint", counters.modeled_checkpoints),
            ("executor.promoted", counters.promotions),
            ("executor.switched", counters.switches),
            ("executor.standby_detached", counters.standby_detachments),
            ("executor.suspended", counters.suspensions),
            ("executor.revoke_withdrawn", counters.withdrawn_revokes),
            ("executor.lease_lost", counters.lost_leases),
            ("executor.commit_expired", counters.expired_commits),
            ("executor.checkpoint_failed", counters.failed_checkpoints),
        ] {
            *context.counters.entry(name).or_default() += count;
        }
    }

    pub fn get_deadline(&self) -> Time {
        self.compilations.iter().map(|(time, _)| *time).fold(self.engine.get_deadline(), Time::min)
    }

    pub fn handle_timeout(&mut self, context: &mut Context, now: Time) {
        for (_, job) in self.compilations.extract_if(.., |(time, _)| *time <= now) {
            let result = if context.memory_fault_counts[self.process] > 0 {
                context.increment_counter("executor.compilation_failed");
                Err(CompileError::Host("out of memory".to_owned()))
            } else {
                Ok(instantiate_program(job.get_module()))
            };
            self.engine.finish_compilation(job.finish(result));
        }
        let elapsed = now - self.last_timeout.replace(now).unwrap_or(now);
        let cost_percent = context.cluster.get_settings(self.process).delegation_percent;
        let busy_percent = (cost_percent * self.engine.count_delegations() as u32).min(100);
        let busy_time = elapsed * busy_percent / 100;
        self.engine.record_busy_time(busy_time, busy_time);
        self.engine.run_tasks(now);
    }

    pub fn handle_payload(
        &mut self,
        context: &mut Context,
        now: Time,
        connection: ConnectionId,
        payload: Payload,
    ) {
        if let Some((id, is_connected)) = self.streams.get_mut(&connection) {
            match payload {
                Payload::Accept(_) => {
                    *is_connected = true;
                    self.engine.handle_stream_connected(*id, now);
                }
                Payload::Frame(frame) => self.engine.handle_stream_payload(*id, &frame, now),
                Payload::Close => {
                    self.engine.handle_stream_closed(*id, now);
                    self.streams.remove(&connection);
                }
                _ => {}
            }
            return;
        }
        let voter = self.voter_connections.iter().position(|id| *id == Some(connection));
        let client = self.clients.get(&connection).copied();
        match (payload, voter.map(|voter| voter as NodeIndex), client) {
            (Payload::Accept(nonce), Some(voter), _) => {
                self.engine.handle_ledger_connected(voter, nonce, now);
            }
            (Payload::Response(mut response), Some(voter), _) => {
                if let LedgerResponse::WriteCredit(credit) = &mut response
                    && context.network.credit_fault_counts[self.process] > 0
                {
                    (credit.write_count, credit.large_write_count) = (0, 0);
                }
                context.restore_commit_ids(&mut response);
                context.checker.presence.record_reports(&response, context.now);
                context.checker.revoke_requests.record_reports(
                    context.now,
                    self.process,
                    &response,
                );
                context.write_trace(self.process, format_args!("<- {voter} {response:?}"));
                self.engine.handle_ledger_response(voter, response, now);
            }
            (Payload::Close, Some(voter), _) => {
                self.voter_connections[usize::from(voter)] = None;
                self.engine.handle_ledger_disconnected(voter);
            }
            (Payload::Connect, ..) => {
                self.clients.insert(connection, self.engine.open_connection(now));
                context.send_payload(connection, Side::Server, Payload::Accept([0; 16]));
            }
            (Payload::Frame(frame), _, Some(client)) => {
                if !self.incoming_streams.contains_key(&connection)
                    && let Some(Ok(ExecutorRequest::OpenStream(open))) =
                        decode_messages(&frame).next()
                {
                    self.incoming_streams.insert(connection, (open.group, open.number));
                }
                // A driver reports how long a frame waited, and the engine sheds load by it.
                let is_overloaded =
                    context.phase == Phase::Faults && context.rng.random_ratio(1, 200);
                let queue_delay = engine::MAX_QUEUE_DELAY * 2 * u32::from(is_overloaded);
                self.engine.record_input(client, frame.len(), now);
                self.engine.handle_client_payload(client, &frame, queue_delay, now);
            }
            (Payload::Segment(bytes), _, Some(client)) => {
                self.engine.record_input(client, bytes.len(), now)
            }
            (Payload::Close, _, Some(client)) => {
                self.clients.remove(&connection);
                self.engine.close_connection(client);
            }
            _ => {}
        }
    }

    pub fn flush_outputs(&mut self, context: &mut Context, now: Time) {
        let status = self.engine.get_status(now);
        if let Some(lease) = status.lease {
            context.recorded_leases.entry(self.process).or_insert(lease);
        }
        context.checker.record_feed_height(self.process, status.height);
        context.checker.record_feed_time(self.process, &status, context.now);
        context.checker.check_self_fence(&status);
        let has_route = self.engine.has_ledger_route();
        context.checker.revoke_requests.record_route(context.now, self.process, has_route);
        let applied_count = status.counters.applied_transactions;
        if std::mem::replace(&mut self.applied_count, applied_count) < applied_count {
            context.checker.check_lease_is_live(status.lease);
        }
        self.is_suspended = status.lease_margin == Duration::ZERO;
        if !self.is_suspended {
            context.checker.record_lease_holder(status.lease);
        }
        if let Some(job) = self.engine.poll_training_job() {
            self.engine.finish_training(job.run());
        }
        while let Some(job) = self.engine.poll_compilation_job() {
            let max_us = if context.rng.random_ratio(1, 8) { 3_000_000 } else { 100_000 };
            self.compilations.push((now + context.draw_duration(0..max_us), job));
        }
        context.network.packet_filter.has_segment_limit[self.process] =
            self.engine.needs_small_packets(now);
        self.archive_links.flush_uploads(context, self.process, &mut self.engine, now);
        while let Some(action) = self.engine.poll_ledger_action() {
            context.write_trace(self.process, format_args!("{action:?}"));
            match action {
                LedgerAction::Connect(voter) => {
                    let connection = context.open_connection(self.process, voter.into());
                    if let Some(old) =
                        self.voter_connections[usize::from(voter)].replace(connection)
                    {
                        context.close_connection(old, Side::Client);
                    }
                }
                LedgerAction::SendTcpProbe { node, send_time } => {
                    context.send_tcp_probe(self.process, node, send_time);
                }
                LedgerAction::Send(voter, request) => {
                    if let Some(connection) = self.voter_connections[usize::from(voter)] {
                        context.checker.revoke_requests.record_request(
                            context.now,
                            self.process,
                            &request,
                        );
                        let stale_commit = self.observe_request(context, &request);
                        for request in [request].into_iter().chain(stale_commit) {
                            context.send_payload(
                                connection,
                                Side::Client,
                                Payload::Request(request),
                            );
                        }
                    }
                }
            }
        }
        while let Some((voter, echo)) = self.engine.poll_ledger_datagram() {
            context.send_udp_datagram(self.process, voter.into(), echo);
        }
        self.flush_streams(context, now);
        while let Some(client) = self
            .engine
            .poll_response_connection()
            .or_else(|| self.engine.poll_tick_connection())
            .or_else(|| self.engine.poll_notice_connection())
        {
            self.flush_client(context, now, client);
        }
    }

    /// Records a group change or a commit, and may return a stale commit to send after it.
    ///
    /// A delayed commit is refused for its lease or its validity, before the ledger looks at its
    /// delegation numbers. So the checkpoints that a revert overtook are also sent in a copy of a
    /// current commit.
    fn observe_request(
        &self,
        context: &mut Context,
        request: &LedgerRequest,
    ) -> Option<LedgerRequest> {
        let LedgerRequest::Commit { transaction, .. } = request else { return None };
        let mut transaction = SignedTransaction::decode(transaction.clone()).ok()?.transaction;
        let commit = match &mut transaction.body {
            Body::Commit(commit) => commit,
            Body::Reconfigure { changes, .. } => {
                for change in changes {
                    context.checker.failovers.record_request(context.now, self.process, change);
                }
                return None;
            }
            _ => return None,
        };
        let sent =
            commit.checkpoints.drain(..).map(|checkpoint| (checkpoint.delegation, checkpoint));
        context.sent_checkpoints.extend(sent);
        let checker = &context.checker;
        commit.checkpoints = (context.sent_checkpoints)
            .extract_if(.., |number, _| !checker.list_active_delegations().contains(number))
            .map(|(_, checkpoint)| checkpoint)
            .filter(|checkpoint| {
                let delegation = checker.find_delegation(checkpoint.delegation);
                delegation.and_then(|it| it.end).is_some_and(|end| end.is_reverted)
            })
            .collect();
        // The executor cannot pace these bytes, so on a faulty link they would block its renewals.
        let is_faulty = context.has_slow_uplink(self.process)
            || context.network.packet_filter.affects_sender(self.process);
        commit.checkpoints.first().filter(|_| !is_faulty)?;
        context.increment_counter("executor.stale_commit");
        let transaction = transaction.sign(&get_key(self.process)).encoding;
        Some(LedgerRequest::Commit { id: RequestId::MAX, transaction, is_renewal: false })
    }

    fn flush_streams(&mut self, context: &mut Context, now: Time) {
        while let Some(action) = self.engine.poll_stream_action() {
            context.write_trace(self.process, format_args!("{action:?}"));
            match action {
                StreamAction::Connect { id, address } => {
                    let connection = context.open_connection(self.process, parse_address(&address));
                    self.streams.insert(connection, (id, false));
                }
                StreamAction::Close(id) => {
                    for (connection, _) in self.streams.extract_if(.., |_, stream| stream.0 == id) {
                        context.close_connection(connection, Side::Client);
                    }
                }
            }
        }
        for (&connection, &(id, _)) in self.streams.iter().filter(|(_, stream)| stream.1) {
            loop {
                let mut frame = Vec::new();
                self.engine.take_stream_output(id, now, &mut frame);
                if frame.is_empty() {
                    break;
                }
                context.send_payload(connection, Side::Client, Payload::Frame(frame));
            }
        }
    }

    fn flush_client(&mut self, context: &mut Context, now: Time, client: engine::ConnectionId) {
        let Some((&connection, _)) = self.clients.iter().find(|(_, id)| **id == client) else {
            return;
        };
        let mut frame = Vec::new();
        self.engine.take_output(client, now, &mut frame);
        let is_acknowledgement = |response| {
            matches!(response, Ok(ExecutorResponse::Replicated(StreamStatus::Acknowledged { .. })))
        };
        if let Some(&stream) = self.incoming_streams.get(&connection)
            && decode_messages(&frame).any(is_acknowledgement)
        {
            context.checker.failovers.check_acknowledgement(context.now, self.process, stream);
        }
        if !frame.is_empty() {
            context.send_payload(connection, Side::Server, Payload::Frame(frame));
        }
        if self.engine.is_disconnecting(client) {
            self.clients.remove(&connection);
            self.engine.close_connection(client);
            context.close_connection(connection, Side::Server);
        }
    }
}
