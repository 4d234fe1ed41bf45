//! The commands that act as a client of a running cluster.

mod changes;
mod delegations;
mod feeds;
mod keys;
mod listing;
mod messages;
mod output;
mod programs;
mod quotas;
mod recording;
mod records;
pub mod relays;
mod replacement;
mod status;
mod tokens;
mod upgrades;
mod writer;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use clap::{Args, Subcommand};
use leasehold_client::{Client, Profile};

pub use self::output::report_usage_error;
use self::output::{Failure, FailureKind, Output, Result};
use self::programs::ProgramCommand;

/// Where `leasehold dev` writes its profile by default.
const DEV_PROFILE: &str = "leasehold-dev/client.toml";

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Write records on the ledger atomically, and wait for finality.
    Put(Invocation<records::PutArguments>),
    /// Read records from the ledger atomically.
    Get(Invocation<records::GetArguments>),
    /// List the records with a key prefix.
    List(Invocation<records::ListArguments>),
    /// Lock records on the ledger, and hand them to an executor.
    Delegate(Invocation<delegations::DelegateArguments>),
    /// Apply one atomic transaction to a delegation, on its executor.
    Apply(Invocation<writer::ApplyArguments>),
    /// Lock more keys for a delegation, and wait until they are usable on its executor.
    AddKeys(Invocation<keys::AddKeysArguments>),
    /// Take keys out of a delegation, and wait until they are writable.
    ReleaseKeys(Invocation<writer::ReleaseKeysArguments>),
    /// Send an input to a delegation's program, and print its reply.
    Call(Invocation<writer::CallArguments>),
    /// Send a message to a delegation's players and observers. It is stored nowhere.
    Send(Invocation<messages::SendArguments>),
    /// Print a delegation's connects, disconnects and messages to observers, until it ends.
    Listen(Invocation<messages::ListenArguments>),
    /// Deploy, list, try and remove programs: game rules that run on the executor.
    #[command(subcommand)]
    Program(ProgramCommand),
    /// Finish a delegation, and wait until its records are writable.
    Undelegate(Invocation<writer::UndelegateArguments>),
    /// Issue a token, with which a client that has no key writes to a delegation or observes it.
    Token(Invocation<tokens::TokenArguments>),
    /// Issue a token that reads the private records which the profile's key may read, also over HTTP.
    ReaderToken(Invocation<tokens::ReaderTokenArguments>),
    /// Show a delegation.
    Delegation(Invocation<delegations::NumberArgument>),
    /// List the active and resumable delegations of the profile's principal.
    Delegations(Invocation<NoArguments>),
    /// Take a delegation's records back, and wait until they are writable. It stays resumable,
    /// unless an administrator takes it from another principal.
    Revoke(Invocation<delegations::NumberArgument>),
    /// Continue a resumable delegation under a new number.
    Resume(Invocation<delegations::ResumeArguments>),
    /// Move the time at which a delegation's records are handed back.
    Extend(Invocation<delegations::ExtendArguments>),
    /// End the tokens of a writer slot, and free it for a new player.
    ResetSlot(Invocation<tokens::ResetSlotArguments>),
    /// Abandon a resumable delegation.
    Close(Invocation<delegations::NumberArgument>),
    /// Refuse all new delegations with a name prefix for good, and free the names' space.
    RetireNames(Invocation<delegations::RetireArguments>),
    /// Show how delegations ended.
    Outcomes(Invocation<feeds::OutcomesArguments>),
    /// Print the changes to a key prefix or a delegation, until interrupted.
    Watch(Invocation<feeds::WatchArguments>),
    /// Show the settled changes under a key prefix, from an archive.
    Changes(Invocation<changes::ChangesArguments>),
    /// Show the settled changes of one key, from an archive.
    History(Invocation<changes::HistoryArguments>),
    /// Show every committed transaction of a delegation, from an archive.
    Recording(Invocation<recording::RecordingArguments>),
    /// Show the ledger nodes and the executors, and which are safe to restart.
    Status(Invocation<status::StatusArguments>),
    /// Show the size of the state and its limits. An administrator can change a limit.
    Quota(Invocation<quotas::QuotaArguments>),
}

#[derive(Args)]
pub struct NoArguments {}

/// One command's own arguments, and those that all client commands take.
#[derive(Args)]
pub struct Invocation<T: Args> {
    #[command(flatten)]
    arguments: T,
    /// The client profile [default: leasehold-dev/client.toml, if it exists]
    #[arg(long, value_name = "FILE", env = "LEASEHOLD_PROFILE", help_heading = "Client options")]
    profile: Option<PathBuf>,
    /// Print JSON, also for a failure.
    #[arg(long, help_heading = "Client options")]
    json: bool,
    /// The longest wait for a request, retries included.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    #[arg(help_heading = "Client options")]
    timeout: Duration,
}

struct Context {
    client: Client,
    profile: Profile,
    output: Output,
    timeout: Duration,
}

impl ClientCommand {
    pub fn run(self) -> ExitCode {
        match self {
            Self::Put(invocation) => invocation.run(records::put_records),
            Self::Get(invocation) => invocation.run(records::get_records),
            Self::List(invocation) => invocation.run(records::list_records),
            Self::Delegate(invocation) => invocation.run(delegations::delegate_records),
            Self::Apply(invocation) => invocation.run(writer::apply_transaction),
            Self::AddKeys(invocation) => invocation.run(keys::add_keys),
            Self::ReleaseKeys(invocation) => invocation.run(writer::release_keys),
            Self::Call(invocation) => invocation.run(writer::call_program),
            Self::Send(invocation) => invocation.run(messages::send_message),
            Self::Listen(invocation) => invocation.run(messages::print_events),
            Self::Program(ProgramCommand::Deploy(invocation)) => {
                invocation.run(programs::deploy_program)
            }
            Self::Program(ProgramCommand::List(invocation)) => {
                invocation.run(programs::list_programs)
            }
            Self::Program(ProgramCommand::Run(invocation)) => invocation.run(programs::run_program),
            Self::Program(ProgramCommand::Replace(invocation)) => {
                invocation.run(upgrades::replace_program)
            }
            Self::Program(ProgramCommand::Remove(invocation)) => {
                invocation.run(programs::remove_program)
            }
            Self::Undelegate(invocation) => invocation.run(writer::finish_delegation),
            Self::Token(invocation) => invocation.run(tokens::issue_token),
            Self::ReaderToken(invocation) => invocation.run(tokens::issue_reader_token),
            Self::Delegation(invocation) => invocation.run(delegations::show_delegation),
            Self::Delegations(invocation) => invocation.run(delegations::list_delegations),
            Self::Revoke(invocation) => invocation.run(delegations::revoke_delegation),
            Self::Resume(invocation) => invocation.run(delegations::resume_delegation),
            Self::Extend(invocation) => invocation.run(delegations::extend_delegation),
            Self::ResetSlot(invocation) => invocation.run(tokens::reset_slot),
            Self::Close(invocation) => invocation.run(delegations::close_delegation),
            Self::RetireNames(invocation) => invocation.run(delegations::retire_names),
            Self::Outcomes(invocation) => invocation.run(feeds::show_outcomes),
            Self::Watch(invocation) => invocation.run(feeds::watch_changes),
            Self::Changes(invocation) => invocation.run(changes::show_changes),
            Self::History(invocation) => invocation.run(changes::show_history),
            Self::Recording(invocation) => invocation.run(recording::show_recording),
            Self::Status(invocation) => invocation.run(status::show_status),
            Self::Quota(invocation) => invocation.run(quotas::manage_quotas),
        }
    }
}

impl<T: Args> Invocation<T> {
    fn run(self, command: impl AsyncFnOnce(&Context, T) -> Result) -> ExitCode {
        let output = Output { is_json: self.json };
        let execute = async {
            let profile = load_profile(self.profile.as_deref())?;
            let client = Client::new(&profile)?.with_timeout(self.timeout);
            let context = Context { client, profile, output, timeout: self.timeout };
            match command(&context, self.arguments).await {
                Err(failure) => Err(context.describe_end(failure).await),
                Ok(()) => Ok(()),
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let result = runtime.map_err(Failure::invalid).and_then(|runtime| {
            let result = runtime.block_on(execute);
            // A pending name resolution must not delay the exit.
            runtime.shutdown_background();
            result
        });
        result.map_or_else(|failure| output.report_failure(failure), |()| ExitCode::SUCCESS)
    }
}

pub fn load_profile(path: Option<&Path>) -> Result<Profile> {
    let path = path.or(Some(Path::new(DEV_PROFILE)).filter(|path| path.exists()));
    let path = path.ok_or_else(|| {
        Failure::invalid("no profile was given: pass --profile FILE, or set LEASEHOLD_PROFILE")
    })?;
    Profile::load(path).map_err(Failure::invalid)
}

impl Context {
    /// Adds how the delegation ended, and its successor, to the ledger's `stale_delegation`.
    async fn describe_end(&self, failure: Failure) -> Failure {
        let FailureKind::Stale(number) = failure.1 else { return failure };
        match self.client.get_delegation(number).await {
            Ok(info) if info.end.is_some() => leasehold_client::Error::Ended(info.into()).into(),
            _ => failure,
        }
    }

    /// Limits a wait that follows a request, whose effect a timeout therefore leaves open.
    async fn wait_for<T>(
        &self,
        subject: &str,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::time::timeout(self.timeout, future).await.unwrap_or_else(|_| {
            let message =
                format!("waited {:?} for {subject}, which may still happen", self.timeout);
            Err(Failure::new("outcome_unknown", message))
        })
    }
}
