//! The simulated processes, with their clocks and timers, and the loop that runs them.

use std::time::Duration;

use leasehold_protocol::{Height, NodeIndex, Time};
use rand::Rng;

use crate::client_node::ClientNode;
use crate::cluster::{EXECUTORS, LEDGER_NODES, PROCESS_COUNT, ProcessIndex};
use crate::context::{Context, Input};
use crate::executor_node::ExecutorNode;
use crate::ledger_node::{Disk, LedgerNode};
use crate::network::{ConnectionId, Payload, Side};

/// The time between two steps of a process whose deadline has passed.
const MIN_STEP: Duration = Duration::from_micros(50);
const MILLION: u128 = 1_000_000;

#[derive(Clone, Copy)]
struct Clock {
    offset: Duration,
    rate_ppm: u128,
}

impl Clock {
    fn read_time(self, true_time: Time) -> Time {
        let nanos = u128::from(true_time.as_nanos()) * self.rate_ppm / MILLION;
        Time::from_nanos(nanos as u64) + self.offset
    }

    fn to_true_time(self, time: Time) -> Time {
        let nanos = (u128::from((time - self.offset).as_nanos()) * MILLION).div_ceil(self.rate_ppm);
        Time::from_nanos(u64::try_from(nanos).unwrap_or(u64::MAX))
    }
}

pub enum Program {
    /// Only a ledger node has anything on its disk.
    Stopped(Disk),
    Ledger(Box<LedgerNode>),
    Executor(Box<ExecutorNode>),
    Client(Box<ClientNode>),
}

pub struct Process {
    pub program: Program,
    clock: Clock,
    /// The true time of the earliest `Input::Timer` that is scheduled.
    timer: Time,
    /// Present while the process is paused.
    deferred_inputs: Option<Vec<Input>>,
}

impl Process {
    pub fn is_running(&self) -> bool {
        !matches!(self.program, Program::Stopped(_)) && self.deferred_inputs.is_none()
    }

    pub fn get_executor(&self) -> Option<&ExecutorNode> {
        if let Program::Executor(node) = &self.program { Some(node) } else { None }
    }

    pub fn get_ledger(&self) -> Option<&LedgerNode> {
        if let Program::Ledger(node) = &self.program { Some(node) } else { None }
    }
}

pub struct World {
    pub context: Context,
    pub processes: Vec<Process>,
    fence_check_height: Height,
}

impl World {
    pub fn start(mut context: Context) -> Self {
        let processes = (0..PROCESS_COUNT)
            .map(|_| {
                // The extremes are the cases that the self-fence must survive.
                let drift_ppm = [990_000, 1_010_000, context.rng.random_range(990_000..1_010_000)];
                let rate_ppm = drift_ppm[context.rng.random_range(0..3)];
                let clock = Clock { offset: context.draw_duration(0..1 << 40), rate_ppm };
                let program = Program::Stopped(Disk::default());
                Process { program, clock, timer: Time::MAX, deferred_inputs: None }
            })
            .collect();
        let mut world = Self { context, processes, fence_check_height: Height::ZERO };
        world.context.cluster.list_processes().into_iter().for_each(|it| world.start_process(it));
        world
    }

    /// Has no effect on a process that has started.
    pub fn start_process(&mut self, index: ProcessIndex) {
        let (process, context) = (&mut self.processes[index], &mut self.context);
        let Program::Stopped(disk) = &mut process.program else { return };
        context.write_trace(index, format_args!("start"));
        let now = process.clock.read_time(context.now);
        process.program = if LEDGER_NODES.contains(&index) {
            Program::Ledger(LedgerNode::start(context, index, now, std::mem::take(disk)).into())
        } else if EXECUTORS.contains(&index) {
            Program::Executor(ExecutorNode::start(context, index).into())
        } else {
            Program::Client(ClientNode::start(context, index, now).into())
        };
        self.flush_process(index);
    }

    pub fn stop_process(&mut self, index: ProcessIndex) {
        self.resume_process(index);
        let (process, context) = (&mut self.processes[index], &mut self.context);
        context.write_trace(index, format_args!("stop"));
        context.close_all_connections(index);
        let disk = match std::mem::replace(&mut process.program, Program::Stopped(Disk::default()))
        {
            Program::Stopped(disk) => disk,
            Program::Ledger(node) => node.crash(context),
            Program::Executor(node) => {
                node.record_exit(context);
                context.checker.revokes.record_exit(index);
                Disk::default()
            }
            Program::Client(_) => Disk::default(),
        };
        process.program = Program::Stopped(disk);
    }

    pub fn pause_process(&mut self, index: ProcessIndex) {
        self.processes[index].deferred_inputs.get_or_insert_default();
    }

    /// The process sees its timer and its sockets in any order.
    pub fn resume_process(&mut self, index: ProcessIndex) {
        for input in self.processes[index].deferred_inputs.take().into_iter().flatten() {
            let time = self.context.now + self.context.draw_duration(0..2_000);
            self.context.schedule_input(time, index, input);
        }
    }

    /// Calls `operate` with a running process and its time, as an operator or a signal does.
    pub fn operate_process(
        &mut self,
        index: ProcessIndex,
        operate: impl FnOnce(&mut Program, Time),
    ) {
        let process = &mut self.processes[index];
        operate(&mut process.program, process.clock.read_time(self.context.now));
        self.flush_process(index);
    }

    pub fn start_drain(&mut self, executor: ProcessIndex) {
        self.context.write_trace(executor, format_args!("drain"));
        self.operate_process(executor, |program, _| {
            if let Program::Executor(node) = program {
                node.is_draining = true;
                node.engine.start_drain();
            }
        });
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Context) -> bool) {
        let end = self.context.now + timeout;
        while !is_done(&self.context)
            && let Some((index, input)) = self.context.pop_input(end)
        {
            match (input, &mut self.processes[index].deferred_inputs) {
                (Input::SegmentSent { link, byte_count }, _) => {
                    self.context.finish_segment(link, byte_count);
                }
                (Input::Retransmission { link, flow }, _) => self.context.offer_segment(link, flow),
                (input, Some(deferred_inputs)) => deferred_inputs.push(input),
                (input, None) => self.handle_input(index, input),
            }
        }
    }

    fn handle_input(&mut self, index: ProcessIndex, input: Input) {
        let (process, context) = (&mut self.processes[index], &mut self.context);
        let now = process.clock.read_time(context.now);
        match (input, &mut process.program) {
            (Input::Timer, _) if context.now < process.timer => return,
            (Input::Timer, program) => {
                process.timer = Time::MAX;
                match program {
                    Program::Stopped(_) => {}
                    Program::Ledger(node) => node.handle_timeout(context, now),
                    Program::Executor(node) => node.handle_timeout(context, now),
                    Program::Client(node) => node.handle_timeout(context, now),
                }
            }
            (Input::Datagram { from, message }, Program::Ledger(node)) => {
                node.handle_datagram(now, from, *message);
            }
            (Input::Receiving { from }, Program::Ledger(node)) => {
                node.consensus.handle_receiving(now, from as NodeIndex);
            }
            (Input::UdpDatagram { from, datagram }, Program::Ledger(node)) => {
                node.handle_udp_datagram(context, now, from, &datagram);
            }
            (Input::UdpDatagram { datagram, .. }, Program::Executor(node)) => {
                node.engine.handle_ledger_datagram(&datagram, now);
            }
            (Input::TcpAnswer { voter, send_time }, Program::Executor(node)) => {
                node.engine.handle_tcp_answer(voter, send_time, now);
            }
            (Input::Stream(connection, side), _) => {
                while let Some(payload) = self.context.receive_payload(connection, side) {
                    self.handle_payload(index, connection, side, payload);
                }
                return;
            }
            (Input::ConnectTimeout(connection), _) if context.is_connecting(connection) => {
                context.close_connection(connection, Side::Client);
                return self.handle_payload(index, connection, Side::Client, Payload::Close);
            }
            (Input::Task(incarnation, task), Program::Ledger(_)) => {
                let (lower, rest) = self.processes.split_at_mut(index);
                let [Process { program: Program::Ledger(node), .. }, higher @ ..] = rest else {
                    unreachable!("the process was just matched as a ledger node");
                };
                node.handle_task(context, now, (incarnation, task), |peer, kind| {
                    let peer = lower.get(peer).unwrap_or_else(|| &higher[peer - index - 1]);
                    peer.get_ledger().filter(|_| peer.is_running())?.start_transfer(kind)
                });
            }
            _ => return,
        }
        self.flush_process(index);
    }

    fn handle_payload(
        &mut self,
        index: ProcessIndex,
        connection: ConnectionId,
        side: Side,
        payload: Payload,
    ) {
        let (process, context) = (&mut self.processes[index], &mut self.context);
        let now = process.clock.read_time(context.now);
        match &mut process.program {
            Program::Stopped(_) => context.close_connection(connection, side),
            Program::Ledger(node) => node.handle_payload(context, now, connection, payload),
            Program::Executor(node) => node.handle_payload(context, now, connection, payload),
            Program::Client(node) => node.handle_payload(context, now, connection, payload),
        }
        self.flush_process(index);
    }

    /// Checks P2 for every executor at the moment of a block, also for one that has no input then.
    fn check_self_fences(&mut self) {
        let Context { now, checker, .. } = &self.context;
        if std::mem::replace(&mut self.fence_check_height, checker.get_height())
            < checker.get_height()
        {
            for process in &self.processes {
                if let Some(node) = process.get_executor() {
                    checker
                        .check_self_fence(&node.engine.get_status(process.clock.read_time(*now)));
                }
            }
        }
    }

    fn flush_process(&mut self, index: ProcessIndex) {
        let (process, context) = (&mut self.processes[index], &mut self.context);
        let now = process.clock.read_time(context.now);
        let deadline = match &mut process.program {
            Program::Stopped(_) => return,
            Program::Ledger(node) => {
                node.flush_outputs(context, now);
                node.get_deadline()
            }
            Program::Executor(node) => {
                node.flush_outputs(context, now);
                node.get_deadline()
            }
            Program::Client(node) => {
                node.flush_outputs(context);
                node.get_deadline()
            }
        };
        let time = process.clock.to_true_time(deadline).max(context.now + MIN_STEP);
        if time < process.timer {
            process.timer = time;
            context.schedule_input(time, index, Input::Timer);
        }
        self.check_self_fences();
    }
}
