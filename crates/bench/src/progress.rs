//! Shows a run's progress on stderr, and aborts it on SIGINT or SIGTERM.

use std::io::IsTerminal;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use leasehold_checker::Nanos;
use tokio::signal::unix::{SignalKind, signal};

use crate::clock::{SECOND, to_seconds};
use crate::report::Metric;
use crate::run::{Run, lock};

const REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// A log gets a line this often instead of a bar.
const LOG_INTERVAL: Nanos = 5 * SECOND;

pub async fn supervise_run(run: &Run, shows_progress: bool) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let length = run.plan.timeline.drain_end / SECOND;
    let bar = if shows_progress { ProgressBar::new(length) } else { ProgressBar::hidden() };
    bar.set_style(ProgressStyle::with_template("{bar:20} {pos}/{len} s  {wide_msg}")?);
    let (mut next_line_at, mut is_warming_up) = (LOG_INTERVAL, true);
    while !run.is_over() {
        tokio::select! {
            () = tokio::time::sleep(REFRESH_INTERVAL) => {}
            _ = interrupt.recv() => run.is_aborted.store(true, Ordering::SeqCst),
            _ = terminate.recv() => run.is_aborted.store(true, Ordering::SeqCst),
        }
        let now = run.clock.read();
        if shows_progress && is_warming_up && now > run.plan.timeline.window.start {
            is_warming_up = false;
            bar.suspend(|| eprintln!("the warm-up has ended"));
        }
        if !bar.is_hidden() {
            bar.set_position(now / SECOND);
            bar.set_message(describe_progress(run, now));
        } else if shows_progress && !std::io::stderr().is_terminal() && now >= next_line_at {
            next_line_at = now + LOG_INTERVAL;
            eprintln!("{:>5} s  {}", now / SECOND, describe_progress(run, now));
        }
    }
    bar.finish_and_clear();
    Ok(())
}

fn describe_progress(run: &Run, now: Nanos) -> String {
    let timeline = &run.plan.timeline;
    let fault_count = lock(&run.faults).iter().filter(|fault| fault.end > now).count();
    let partial = lock(&run.partial);
    let phase = match () {
        () if now < timeline.window.start => "warm-up",
        () if now < timeline.window.end => "measuring",
        () if !run.is_drained(now) => "draining",
        () => "final check",
    };
    let live_count =
        partial.get_count("lineages_granted").saturating_sub(partial.get_count("lineages_closed"));
    let mut text = format!("{phase}: {live_count} matches");
    // The meters publish twice a second, so the bucket that ended a second ago is complete.
    let bucket = timeline.get_bucket(now.saturating_sub(SECOND)).checked_sub(1);
    if let Some(bucket) = bucket.and_then(|index| partial.buckets.get(&index))
        && now < timeline.window.end
    {
        let get_p99 = |metric| to_seconds(bucket.samples.compute_quantile(metric, 0.99));
        text += &format!(
            ", {:.2} M updates/s, p99 ack {:.1} ms, lag {:.2} s, read {:.1} ms, delay {:.1} ms",
            bucket.acknowledged_updates as f64 / to_seconds(timeline.bucket_nanos) / 1e6,
            get_p99(Metric::Applied) * 1e3,
            get_p99(Metric::CommitLag),
            get_p99(Metric::Read) * 1e3,
            get_p99(Metric::SchedulingDelay) * 1e3,
        );
    }
    text + &format!(", {fault_count} faults, {} violations", partial.violations.count())
}
