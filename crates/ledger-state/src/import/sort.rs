//! An external merge sort. Its sorted runs are consecutive import files in one scratch file.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::rc::Rc;

use leasehold_protocol::import::{ImportReader, ImportWriter};
use rayon::slice::ParallelSliceMut;

use super::RecordSource;

/// 500 million records of 64 bytes make 200 runs, whose buffers take 50 MiB in the one merge.
pub const MAX_RUN_BYTES: usize = 256 << 20;
const RUN_BUFFER_BYTES: usize = 256 << 10;

/// The records of the run that is being collected.
#[derive(Default)]
struct RunBuffer {
    data: Vec<u8>,
    /// The offsets in `data` of each record's key, value and end.
    offsets: Vec<[u32; 3]>,
}

impl RunBuffer {
    fn count_bytes(&self) -> usize {
        self.data.len() + size_of_val(&self.offsets[..])
    }

    fn push_record(&mut self, key: &[u8], value: &[u8]) {
        let start = self.data.len();
        self.data.extend_from_slice(key);
        self.data.extend_from_slice(value);
        self.offsets.push([start, start + key.len(), self.data.len()].map(|offset| offset as u32));
    }

    /// Leaves the buffer empty, and returns the range of the run in `scratch`.
    fn write_run(&mut self, scratch: &mut (impl Write + Seek)) -> io::Result<Range<u64>> {
        let get_slice = |start: u32, end: u32| &self.data[start as usize..end as usize];
        self.offsets.par_sort_unstable_by_key(|&[start, middle, _]| get_slice(start, middle));
        let run_start = scratch.stream_position()?;
        let mut writer = ImportWriter::new(BufWriter::with_capacity(RUN_BUFFER_BYTES, scratch))?;
        for [start, middle, end] in self.offsets.drain(..) {
            let key = str::from_utf8(get_slice(start, middle)).expect("the reader checked the key");
            writer.write_record(key, get_slice(middle, end))?;
        }
        self.data.clear();
        Ok(run_start..writer.finish()?.stream_position()?)
    }
}

/// The unread bytes of one run.
struct RunInput<F> {
    scratch: Rc<RefCell<F>>,
    range: Range<u64>,
}

impl<F: Read + Seek> Read for RunInput<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut scratch = self.scratch.borrow_mut();
        scratch.seek(SeekFrom::Start(self.range.start))?;
        let length = scratch.by_ref().take(self.range.end - self.range.start).read(buffer)?;
        self.range.start += length as u64;
        Ok(length)
    }
}

/// The greatest run has the least current key.
struct Run<F: Read + Seek>(Box<ImportReader<BufReader<RunInput<F>>>>);

impl<F: Read + Seek> Ord for Run<F> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.get_record().0.cmp(self.0.get_record().0)
    }
}

impl<F: Read + Seek> PartialOrd for Run<F> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<F: Read + Seek> PartialEq for Run<F> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<F: Read + Seek> Eq for Run<F> {}

/// Returns the records by ascending key, duplicates included.
pub struct RunMerger<F: Read + Seek> {
    runs: BinaryHeap<Run<F>>,
    /// The current record of the greatest run has been returned.
    has_started: bool,
}

impl<F: Read + Write + Seek> RunMerger<F> {
    pub fn sort_records(
        source: &mut impl RecordSource,
        mut scratch: F,
        max_run_bytes: usize,
    ) -> io::Result<Self> {
        let (mut buffer, mut ranges) = (RunBuffer::default(), Vec::new());
        while let Some((key, value)) = source.read_record()? {
            if buffer.count_bytes() >= max_run_bytes {
                ranges.push(buffer.write_run(&mut scratch)?);
            }
            buffer.push_record(key, value);
        }
        ranges.push(buffer.write_run(&mut scratch)?);
        let (scratch, mut runs) = (Rc::new(RefCell::new(scratch)), BinaryHeap::new());
        for range in ranges {
            let input = RunInput { scratch: scratch.clone(), range };
            let mut reader = ImportReader::new(BufReader::with_capacity(RUN_BUFFER_BYTES, input))?;
            if reader.read_record()?.is_some() {
                runs.push(Run(Box::new(reader)));
            }
        }
        Ok(Self { runs, has_started: false })
    }
}

impl<F: Read + Seek> RecordSource for RunMerger<F> {
    fn read_record(&mut self) -> io::Result<Option<(&[u8], &[u8])>> {
        if std::mem::replace(&mut self.has_started, true)
            && let Some(mut run) = self.runs.peek_mut()
            && run.0.read_record()?.is_none()
        {
            PeekMut::pop(run);
        }
        Ok(self.runs.peek().map(|run| run.0.get_record()))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::super::{ImportFile, PageReader};
    use super::*;

    fn sort_in_small_runs(numbers: &[u32]) -> io::Result<RunMerger<Cursor<Vec<u8>>>> {
        let mut writer = ImportWriter::new(Vec::new())?;
        for &number in numbers {
            let value = vec![number as u8; number as usize % 300];
            writer.write_record(&format!("{number:05}"), &value)?;
        }
        let file = writer.finish()?;
        RunMerger::sort_records(&mut ImportFile::new(&file[..], None)?, Cursor::default(), 10_000)
    }

    #[test]
    fn merges_many_runs_and_refuses_a_key_that_two_of_them_have() {
        let mut numbers = Vec::from_iter((0..5000).map(|index| index * 3011 % 5000));
        let mut merger = sort_in_small_runs(&numbers).unwrap();
        assert!(merger.runs.len() > 50, "{} runs", merger.runs.len());
        for number in 0..5000 {
            let (key, value) = (format!("{number:05}"), vec![number as u8; number % 300]);
            assert_eq!(merger.read_record().unwrap(), Some((key.as_bytes(), &value[..])));
        }
        assert_eq!(merger.read_record().unwrap(), None);

        numbers.push(numbers[1]);
        let mut pages = PageReader::new(sort_in_small_runs(&numbers).unwrap());
        let error = pages.find_map(Result::err).unwrap();
        assert_eq!(error.to_string(), "the import file lists key \"03011\" twice");
        assert!(pages.next().is_none());
    }
}
