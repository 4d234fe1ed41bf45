//! Syncs the log, together with the evidence that tells its later corruption from a torn write.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use super::Storage;
use super::tail_copy::{MAX_TAIL_BYTES, StoredTail, Tail};
use crate::files::PathContext;
use crate::segment::get_segment_path;

/// With slower syncs, writing the data twice costs less than two syncs in turn.
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(50);

impl Storage {
    pub(crate) fn sync_log(&mut self) -> io::Result<()> {
        let Some(last) = self.segments.back() else { return Ok(()) };
        last.file.file.sync_data().with_path(&last.file.path)?;
        self.mark_log_as_synced()
    }

    fn mark_log_as_synced(&mut self) -> io::Result<()> {
        let last = self.segments.back_mut().expect("the caller has synced it");
        last.synced_byte_count = last.byte_count;
        self.sync_mark.write_offset(last.number, last.last_record_offset)
    }

    /// Precedes an acknowledgement. Afterwards the mark or the tail copy is durable too, so that
    /// corruption of the acknowledged records is detected or repaired.
    pub(crate) fn sync_log_and_mark(&mut self) -> io::Result<()> {
        let last = self.get_last_segment();
        let byte_count = last.byte_count - last.synced_byte_count;
        let uses_copy = self.is_disk_slow
            && self.tail_copy.prepare_file()
            && (1..=MAX_TAIL_BYTES).contains(&byte_count);
        let shorter_duration = if uses_copy {
            self.sync_log_and_copy(byte_count as u32)?
        } else {
            let log_duration = measure_duration(|| self.sync_log())?;
            if log_duration > SLOW_SYNC_DURATION {
                self.tail_copy.prepare_file();
            }
            log_duration.min(measure_duration(|| self.sync_mark.sync_file())?)
        };
        self.is_disk_slow = shorter_duration > SLOW_SYNC_DURATION;
        Ok(())
    }

    /// Returns the duration of the shorter sync.
    fn sync_log_and_copy(&mut self, byte_count: u32) -> io::Result<Duration> {
        let last = self.get_last_segment();
        let tail = Tail { segment_number: last.number, offset: last.synced_byte_count, byte_count };
        let (file, path, tail_copy) = (&last.file.file, &last.file.path, &self.tail_copy);
        let mut data = vec![0; byte_count as usize];
        file.read_exact_at(&mut data, tail.offset).with_path(path)?;
        let (log_result, copy_result) = thread::scope(|scope| {
            let copy = scope.spawn(|| measure_duration(|| tail_copy.write_tail(tail, &data)));
            let log_result = measure_duration(|| file.sync_data().with_path(path));
            (log_result, copy.join().expect("the write does not panic"))
        });
        let shorter_duration = log_result?.min(copy_result?);
        self.mark_log_as_synced().map(|()| shorter_duration)
    }

    /// Writes a complete copy back into its segment, and advances the mark, which may be older than
    /// the copy, to the last byte that is known to have been synced.
    pub(super) fn restore_tail(
        &self,
        StoredTail { tail, data, .. }: &StoredTail,
    ) -> io::Result<()> {
        let Some(mut marked_offset) = tail.offset.checked_sub(1) else { return Ok(()) };
        let path = get_segment_path(&self.directory, tail.segment_number);
        if let Some(data) = data {
            marked_offset += data.len() as u64;
            // A segment that is missing or shorter was compacted, or ends before the mark.
            if path.metadata().is_ok_and(|metadata| metadata.len() >= tail.offset) {
                let file = File::options().write(true).open(&path).with_path(&path)?;
                (file.write_all_at(data, tail.offset).and_then(|()| file.sync_data()))
                    .with_path(&path)?;
            }
        }
        if self.sync_mark.read_location() >= Some([tail.segment_number, marked_offset]) {
            return Ok(());
        }
        self.sync_mark.write_offset(tail.segment_number, marked_offset)?;
        self.sync_mark.sync_file()
    }
}

fn measure_duration(operation: impl FnOnce() -> io::Result<()>) -> io::Result<Duration> {
    let start_time = Instant::now();
    operation().map(|()| start_time.elapsed())
}
