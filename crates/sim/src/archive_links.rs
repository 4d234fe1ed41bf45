//! An executor's connections to two archives, which store at once and are sometimes unreachable.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use leasehold_executor::engine::Engine;
use leasehold_protocol::Time;
use leasehold_protocol::wire::{
    ChunkUpload, MAX_CHUNK_BYTES, UploadAcknowledgement, decode_value, take_frame,
};

use crate::cluster::ProcessIndex;
use crate::context::{Context, Phase};

const ARCHIVE_COUNT: usize = 2;
/// Each link is up or down for this long at a time.
const PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Link {
    stream: Vec<u8>,
    acknowledgement: UploadAcknowledgement,
}

impl Link {
    /// Returns the chunks that the next payload completes.
    fn receive_payload(
        &mut self,
        engine: &mut Engine,
        index: usize,
        now: Time,
    ) -> Option<Vec<ChunkUpload>> {
        let payload = engine.take_archive_payload(index, now)?;
        self.stream.extend(&payload);
        let mut rest = &self.stream[..];
        let frames = std::iter::from_fn(|| take_frame(&mut rest, MAX_CHUNK_BYTES).unwrap());
        let uploads = Vec::from_iter(frames.map(|frame| decode_value(frame).unwrap()));
        self.stream.drain(..self.stream.len() - rest.len());
        self.acknowledgement.received_bytes += payload.len() as u64;
        self.acknowledgement.stored_count += uploads.len() as u64;
        engine.handle_archive_acknowledgement(index, self.acknowledgement, now);
        Some(uploads)
    }
}

#[derive(Default)]
pub struct ArchiveLinks {
    links: [Option<Link>; ARCHIVE_COUNT],
    /// The process's time and the true time of the last flush.
    flush_times: (Time, Time),
}

impl ArchiveLinks {
    pub fn start(engine: &mut Engine) -> Self {
        engine.configure_archives(ARCHIVE_COUNT, usize::MAX);
        Self::default()
    }

    /// Draws nothing from the run's generator, so that a seed keeps its faults.
    pub fn flush_uploads(
        &mut self,
        context: &mut Context,
        process: ProcessIndex,
        engine: &mut Engine,
        now: Time,
    ) {
        self.flush_times = (now, context.now);
        engine.collect_recordings(now);
        for (index, link) in self.links.iter_mut().enumerate() {
            let mut hasher = DefaultHasher::new();
            (process, index, u128::from(context.now.as_nanos()) / PERIOD.as_nanos())
                .hash(&mut hasher);
            let is_up = context.phase != Phase::Faults || hasher.finish().is_multiple_of(2);
            if is_up != link.is_some() {
                *link = is_up.then(Link::default);
                engine.set_archive_connected(index, is_up);
            }
            while let Some(uploads) =
                link.as_mut().and_then(|link| link.receive_payload(engine, index, now))
            {
                for upload in uploads {
                    context.checker.recordings.record_upload(&upload, engine.get_lease_id(), None);
                }
            }
        }
    }

    /// Tells the checker what ends with the process.
    pub fn record_losses(self, context: &mut Context, engine: &mut Engine) {
        // By then no commit is urgent.
        let (delay, (now, true_time)) = (Duration::from_secs(3600), self.flush_times);
        engine.set_archive_connected(0, true);
        let mut link = Link::default();
        while let Some(uploads) = link.receive_payload(engine, 0, now + delay) {
            for upload in uploads {
                let send_time = Some(true_time + delay);
                context.checker.recordings.record_upload(&upload, engine.get_lease_id(), send_time);
            }
        }
    }
}
