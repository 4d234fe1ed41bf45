//! Starts one server on one core, and measures it at one load.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;

use crate::load::Load;
use crate::workload::{
    GUARDED_TICK_FUNCTION, PATCH_BYTES, RECORD_BYTES, RECORD_COUNT, Server, Shape, TICKS_PER_S,
    encode_command,
};

const START_TIMEOUT: Duration = Duration::from_secs(10);
const VALKEY_SETTINGS: &str = "--bind 127.0.0.1 --appendonly no --io-threads 1 --maxclients 19000 \
    --tcp-backlog 4096 --latency-tracking no --hash-max-listpack-entries 0";
/// New delegations per second that the ledger grants while checkpoints compete for its budget.
const DELEGATION_RATE: usize = 1000;
/// An empty executor admits few delegations until it has measured their cost, and then trains a model.
const RAMP_SECONDS: usize = 12;

#[derive(Args)]
pub struct ProbeOptions {
    /// The `leasehold` program.
    #[arg(long, default_value = "target/release/leasehold")]
    pub leasehold: PathBuf,
    /// The `valkey-server` program.
    #[arg(long, default_value = "valkey-server")]
    pub valkey: PathBuf,
    /// The core to which each server is pinned.
    #[arg(long, default_value_t = 1)]
    pub core: usize,
    /// The load threads for the bare server and Valkey.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// The measured seconds of each probe.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Turn Leasehold's checkpoint models off.
    #[arg(long)]
    no_models: bool,
    /// Leasehold plays this recorded game instead of random bytes, which get no model.
    /// Use it with `--servers leasehold --shapes match-server`.
    #[arg(long)]
    trace: Option<PathBuf>,
}

pub struct ServerProcess(pub Child);

impl ServerProcess {
    /// Returns once the server accepts connections at `address`.
    pub fn start(mut command: Command, address: SocketAddr) -> Result<Self> {
        let mut process = Self(command.spawn().with_context(|| format!("cannot run {command:?}"))?);
        let deadline = Instant::now() + START_TIMEOUT;
        while TcpStream::connect(address).is_err() {
            let is_starting = process.0.try_wait()?.is_none() && Instant::now() < deadline;
            ensure!(is_starting, "the server did not start: {command:?}");
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(process)
    }
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        // This fails only if the server has exited already.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl ProbeOptions {
    /// Returns the p99 acknowledgement latency in milliseconds.
    pub fn measure_latency(&self, server: Server, shape: Shape, match_count: usize) -> Result<f64> {
        if server == Server::Leasehold {
            return self.run_scenario(shape, match_count);
        }
        ensure!(self.trace.is_none(), "--trace needs --servers leasehold");
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let _process = self.start_server(server, address, match_count)?;
        if shape == Shape::Guarded {
            load_function(address)?;
        }
        let (thread_count, duration) = (self.threads, Duration::from_secs(self.seconds));
        Load { address, server, shape, match_count, thread_count, duration }.measure_latency()
    }

    fn start_server(
        &self,
        server: Server,
        address: SocketAddr,
        match_count: usize,
    ) -> Result<ServerProcess> {
        let mut command = Command::new("taskset");
        command.args(["-c", &self.core.to_string()]).stdout(Stdio::null());
        if server == Server::Bare {
            command.arg(std::env::current_exe()?).arg("bare-server");
            command.args([address.to_string(), match_count.to_string()]);
        } else {
            command.arg(&self.valkey).args(["--port", &address.port().to_string(), "--save", ""]);
            command.args(VALKEY_SETTINGS.split_whitespace());
        }
        ServerProcess::start(command, address)
    }

    /// Runs the scenario `text`, and returns its report.
    pub fn run_bench(&self, text: &str, arguments: &[&str]) -> Result<serde_json::Value> {
        let directory = tempfile::tempdir()?;
        let [scenario, report] = ["scenario.toml", "report.json"].map(|n| directory.path().join(n));
        std::fs::write(&scenario, text)?;
        let output = Command::new(&self.leasehold)
            .args(["bench", "--quiet", "--report"])
            .args([&report, &scenario])
            .args(arguments)
            .output()
            .with_context(|| format!("cannot run {}", self.leasehold.display()))?;
        serde_json::from_slice(&std::fs::read(&report)?)
            .with_context(|| format!("bench failed: {}", String::from_utf8_lossy(&output.stderr)))
    }

    /// A whole cluster runs, the load goes through the SDK, and every answer is checked.
    fn run_scenario(&self, shape: Shape, match_count: usize) -> Result<f64> {
        let (warmup_s, duration_s) = (RAMP_SECONDS + match_count / DELEGATION_RATE, self.seconds);
        let (client, transfer_count) =
            (shape.get_scenario_name(), u8::from(shape == Shape::Guarded));
        let records = match &self.trace {
            Some(path) => {
                let path = path
                    .canonicalize()
                    .with_context(|| format!("cannot read {}", path.display()))?;
                format!("trace = {path:?}")
            }
            None => format!(
                "record_count = [{RECORD_COUNT}, {RECORD_COUNT}]\n\
                 record_bytes = [{RECORD_BYTES}, {RECORD_BYTES}]\n\
                 update_fraction = 1.0\nupdate_bytes = {PATCH_BYTES}\nupdate_offset = 'fixed'"
            ),
        };
        let has_models = !self.no_models;
        let text = format!(
            "name = 'capacity'\nseed = 1\nwarmup_s = {warmup_s}\nduration_s = {duration_s}\n\
             drain_s = 15\n[cluster]\nexecutor_count = 1\ncheckpoint_models = {has_models}\n\
             [[match_group]]\ncount = {match_count}\nlifetime_s = [300, 1800]\n\
             ticks_per_s = {TICKS_PER_S}.0\nclient = '{client}'\n\
             transfers_per_tick = {transfer_count}\n{records}\n"
        );
        let report = self.run_bench(&text, &["--executor-cores", &self.core.to_string()])?;
        let get_figure = |name: &str| report["measured"][name].as_f64().unwrap_or(f64::INFINITY);
        let is_served =
            get_figure("tick_fraction") >= 0.999 && get_figure("healthy_reverts") == 0.0;
        ensure!(get_figure("violations") == 0.0, "violations: {}", report["details"]["violations"]);
        eprintln!(
            "  executor: {:.2} cores, p99 commit lag {:.2} s; generator: p99 delay {:.2} ms",
            get_figure("executor_cpu_cores"),
            get_figure("commit_lag_p99_s"),
            get_figure("scheduling_delay_p99_ms"),
        );
        Ok(if is_served { get_figure("applied_p99_ms") } else { f64::INFINITY })
    }
}

fn load_function(address: SocketAddr) -> Result<()> {
    let (mut socket, mut request, mut reply) =
        (TcpStream::connect(address)?, Vec::new(), String::new());
    encode_command(&["FUNCTION", "LOAD", GUARDED_TICK_FUNCTION].map(Vec::from), &mut request);
    socket.write_all(&request)?;
    BufReader::new(socket).read_line(&mut reply)?;
    ensure!(reply.starts_with('$'), "Valkey refused the function: {reply}");
    Ok(())
}
