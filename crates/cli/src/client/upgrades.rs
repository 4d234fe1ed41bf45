//! `program replace`, which switches many matches at once.

use clap::Args;
use futures_util::StreamExt;
use indicatif::ProgressBar;
use leasehold_client::{Error, ReadOptions, Replacement};
use leasehold_protocol::Error::{NotFound, StaleDelegation};
use leasehold_protocol::{Answer, DelegationNumber, ProgramHash, Query};
use serde_json::json;

use super::Context;
use super::output::{Failure, Result};

/// The writes of one transaction. Its delegations complete together in the progress bar.
const BATCH_WRITES: u32 = 4;
const MAX_CONCURRENT_BATCHES: usize = 64;

#[derive(Args)]
pub struct ReplaceArguments {
    /// The hash of the program that the matches have.
    old_hash: ProgramHash,
    /// The hash that `program deploy` printed for the new one.
    new_hash: ProgramHash,
    /// Switch only these matches.
    #[arg(long = "delegation", value_name = "NUMBER", num_args = 1..)]
    numbers: Vec<DelegationNumber>,
}

#[derive(Default)]
struct Counts {
    switched: usize,
    awaiting_resume: usize,
    ended: usize,
    errors: Vec<Error>,
}

impl Counts {
    fn add_result(&mut self, result: std::result::Result<Replacement, Error>) {
        match result {
            Ok(Replacement::Committed) => self.switched += 1,
            Ok(Replacement::AwaitsResume) => self.awaiting_resume += 1,
            Err(Error::Ended(_) | Error::Refused(StaleDelegation(_))) => self.ended += 1,
            Err(error) => self.errors.push(error),
        }
    }
}

pub(super) async fn replace_program(context: &Context, arguments: ReplaceArguments) -> Result {
    let (ReplaceArguments { old_hash, new_hash, mut numbers }, client) =
        (arguments, &context.client);
    let programs = client.list_programs().await?;
    for hash in [old_hash, new_hash] {
        if programs.iter().all(|program| program.hash != hash) {
            return Err(NotFound(format!("program {hash}")).into());
        }
    }
    if numbers.is_empty() {
        // A repeated command also waits for the switches that an interrupted one has started.
        let has_old_program = |terms: &leasehold_protocol::Terms| {
            [terms.get_committed_program(), terms.program.map(|program| program.hash)]
                .contains(&Some(old_hash))
        };
        let infos = client.list_delegations().await?.into_iter();
        numbers.extend(
            infos.filter(|info| has_old_program(&info.terms)).map(|info| info.assignment.number),
        );
    }
    let (_, Answer::Parameters(parameters)) =
        client.query(Query::Parameters, ReadOptions::default()).await?
    else {
        return Err(Failure::new("internal", "the ledger did not answer with its parameters"));
    };
    let budget = parameters.budget;
    let batch_length = BATCH_WRITES.min(budget.get_max_transaction_writes())
        * budget.max_delegations_per_write.min(leasehold_protocol::limits::ITEMS_PER_WRITE);
    let replace_batch = async |batch: &[DelegationNumber]| {
        let results = client.replace_programs(batch, Some(old_hash), new_hash).await;
        results.unwrap_or_else(|error| vec![Err(error); batch.len()])
    };
    let mut batches = futures_util::stream::iter(numbers.chunks(batch_length as usize))
        .map(replace_batch)
        .buffer_unordered(MAX_CONCURRENT_BATCHES);
    let (progress, mut counts) = (ProgressBar::new(numbers.len() as u64), Counts::default());
    while let Some(results) = batches.next().await {
        progress.inc(results.len() as u64);
        results.into_iter().for_each(|result| counts.add_result(result));
    }
    progress.finish_and_clear();

    let Counts { switched, awaiting_resume, ended, errors } = counts;
    let summary = format!(
        "{switched} of {} matches switched, {awaiting_resume} switch when they are resumed, and \
         {ended} had ended",
        numbers.len()
    );
    // An open outcome matters more than a refusal.
    if let Some(error) = errors.iter().min_by_key(|error| error.get_code() != "outcome_unknown") {
        let message = format!("{summary}; {} did not switch, such as: {error}", errors.len());
        // Any other code would tell a script that no match has changed.
        let has_effect = switched + awaiting_resume > 0;
        let code = if has_effect { "outcome_unknown" } else { error.get_code() };
        return Err(Failure::new(code, message));
    }
    let result =
        json!({ "switched": switched, "awaiting_resume": awaiting_resume, "ended": ended });
    context.output.print_value(&result, |_| summary)
}
