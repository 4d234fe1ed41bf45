//! An append-only log with one entry for each of a range of heights, in segment files.
//!
//! An entry is a header, the length and checksum of each of its parts, and the parts. A reader
//! thus verifies one part of a large entry without reading the others.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use leasehold_protocol::Height;

use crate::files::{
    FORMAT_VERSION, add_path, check_format_version, create_corruption_error, format_name,
    is_corruption, list_heights, sync_directory,
};

const EXTENSION: &str = "segment";
const NEW_SEGMENT_FILE: &str = "segment.new";
/// A checksum of the rest, the format version, the number of parts, the height and the entry's size.
const HEADER_BYTES: usize = 4 + 1 + 4 + 8 + 8;
const PART_HEADER_BYTES: usize = 8;
/// Bounds the headers that the first read of a segment scans.
const MAX_SEGMENT_ENTRIES: u64 = 4096;
const MAX_SEGMENT_BYTES: u64 = 64 * 1024 * 1024;

struct Segment {
    path: PathBuf,
    first_height: Height,
    /// The starts of the entries that have been scanned, and the end of the last of them.
    offsets: Mutex<Vec<u64>>,
}

struct Segments {
    /// With their sizes. The last one takes the next entry, and is never removed.
    list: VecDeque<(Arc<Segment>, u64)>,
    next_height: Height,
    byte_count: u64,
}

pub struct HeightLog {
    directory: PathBuf,
    segment_bytes: u64,
    segments: Mutex<Segments>,
    /// The last segment.
    file: Mutex<File>,
    /// `open` has removed a corrupt entry, and not only incomplete ones.
    pub was_corrupt: bool,
}

pub struct Entry {
    segment: Arc<Segment>,
    file: File,
    /// The offset, the length and the checksum of each.
    parts: Vec<(u64, u32, u32)>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

fn take_bytes<const N: usize>(input: &mut &[u8]) -> [u8; N] {
    let (bytes, rest) = input.split_first_chunk().expect("the caller has read a whole header");
    *input = rest;
    *bytes
}

pub fn encode_entry(height: Height, parts: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let part_bytes = parts.iter().map(|part| PART_HEADER_BYTES + part.as_ref().len());
    let byte_count = HEADER_BYTES + part_bytes.sum::<usize>();
    let mut entry = Vec::with_capacity(byte_count);
    entry.extend([0, 0, 0, 0, FORMAT_VERSION]);
    entry.extend((parts.len() as u32).to_le_bytes());
    entry.extend([height.0, byte_count as u64].map(u64::to_le_bytes).as_flattened());
    let checksum = crc32fast::hash(&entry[4..]);
    entry[..4].copy_from_slice(&checksum.to_le_bytes());
    for part in parts.iter().map(AsRef::as_ref) {
        entry.extend(
            [part.len() as u32, crc32fast::hash(part)].map(u32::to_le_bytes).as_flattened(),
        );
    }
    parts.iter().for_each(|part| entry.extend_from_slice(part.as_ref()));
    entry
}

/// Returns the number of the entry's parts, and its end.
fn read_header(file: &File, offset: u64, height: Height) -> io::Result<(usize, u64)> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact_at(&mut header, offset)?;
    let mut input = &header[..];
    if u32::from_le_bytes(take_bytes(&mut input)) != crc32fast::hash(input) {
        return Err(create_corruption_error(format!("the header of height {height} is corrupt")));
    }
    check_format_version(take_bytes::<1>(&mut input)[0], FORMAT_VERSION)?;
    let part_count = u32::from_le_bytes(take_bytes(&mut input)) as usize;
    let [stored_height, byte_count] = [(); 2].map(|()| u64::from_le_bytes(take_bytes(&mut input)));
    if height != stored_height {
        return Err(create_corruption_error(format!("height {stored_height} replaces {height}")));
    }
    Ok((part_count, offset + byte_count))
}

impl Segment {
    fn new(directory: &Path, first_height: Height) -> Arc<Self> {
        let path = directory.join(format_name(first_height, EXTENSION));
        Arc::new(Self { path, first_height, offsets: Mutex::new(vec![0]) })
    }

    fn create_file(&self) -> io::Result<File> {
        let file = File::options().append(true).create_new(true).open(&self.path)?;
        sync_directory(self.path.parent().expect("a segment is in a directory")).map(|()| file)
    }

    /// Also returns the entry's end.
    fn open_entry(self: &Arc<Self>, height: Height) -> io::Result<(Entry, u64)> {
        let (file, index) = (File::open(&self.path)?, (height - self.first_height) as usize);
        let mut offsets = lock(&self.offsets);
        while offsets.len() <= index {
            let last = offsets.len() - 1;
            let (_, end) = read_header(&file, offsets[last], self.first_height + last as u64)?;
            offsets.push(end);
        }
        let start = offsets[index];
        drop(offsets);
        let (part_count, end) = read_header(&file, start, height)?;
        let mut table = vec![0; part_count * PART_HEADER_BYTES];
        file.read_exact_at(&mut table, start + HEADER_BYTES as u64)?;
        let mut offset = start + (HEADER_BYTES + table.len()) as u64;
        let parts = Vec::from_iter(table.chunks(PART_HEADER_BYTES).map(|mut input| {
            let [length, checksum] = [(); 2].map(|()| u32::from_le_bytes(take_bytes(&mut input)));
            offset += u64::from(length);
            (offset - u64::from(length), length, checksum)
        }));
        if offset != end {
            return Err(create_corruption_error(format!(
                "the parts of height {height} are corrupt"
            )));
        }
        Ok((Entry { segment: self.clone(), file, parts }, end))
    }

    /// Returns the height and the offset that follow the leading entries whose checksums match, and
    /// the error of the next one.
    fn find_valid_end(self: &Arc<Self>) -> io::Result<(Height, u64, io::Error)> {
        let (mut height, mut valid_end) = (self.first_height, 0);
        loop {
            let result = self.open_entry(height).map_err(|error| add_path(error, &self.path));
            let result = result.and_then(|(entry, end)| {
                (0..entry.count_parts()).try_for_each(|index| entry.read_part(index).map(drop))?;
                Ok(end)
            });
            match result {
                Ok(end) => (height, valid_end) = (height + 1, end),
                Err(error) if is_corruption(&error) => return Ok((height, valid_end, error)),
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether a crash explains the invalid entry at `offset`: the file ends within it, or with the
    /// zeros that some file systems leave for unsynced writes.
    fn is_incomplete(&self, (height, offset): (Height, u64), file_bytes: u64) -> io::Result<bool> {
        if file_bytes < offset + HEADER_BYTES as u64 {
            return Ok(true);
        }
        let (file, mut tail) = (File::open(&self.path)?, [0; HEADER_BYTES]);
        file.read_exact_at(&mut tail, file_bytes - HEADER_BYTES as u64)?;
        Ok(tail == [0; HEADER_BYTES]
            || read_header(&file, offset, height).is_ok_and(|(_, end)| end > file_bytes))
    }
}

impl Entry {
    pub fn count_parts(&self) -> usize {
        self.parts.len()
    }

    pub fn read_part(&self, index: usize) -> io::Result<Vec<u8>> {
        let read = || {
            let &(offset, length, checksum) = (self.parts.get(index))
                .ok_or_else(|| create_corruption_error(format!("an entry lacks part {index}")))?;
            let mut part = vec![0; length as usize];
            self.file.read_exact_at(&mut part, offset)?;
            (crc32fast::hash(&part) == checksum).then_some(part).ok_or_else(|| {
                create_corruption_error(format!("the bytes at offset {offset} fail their checksum"))
            })
        };
        read().map_err(|error| add_path(error, &self.segment.path))
    }
}

impl HeightLog {
    /// Returns `None` if the directory has no segment.
    pub fn find_first_height(directory: &Path) -> io::Result<Option<Height>> {
        let heights = directory.try_exists()?.then(|| list_heights(directory, EXTENSION));
        Ok(heights.transpose()?.and_then(|heights| heights.first().copied()))
    }

    /// In an existing log, the heights from `first_height` to its first one become corrupt entries.
    pub fn create(directory: &Path, first_height: Height) -> io::Result<()> {
        fs::create_dir_all(directory)?;
        Segment::new(directory, first_height).create_file().map(drop)
    }

    /// Ends the last segment before its first incomplete or corrupt entry, so that the caller appends
    /// the rest again. `max_bytes` is the caller's limit, to which the size of the segments is fitted.
    pub fn open(directory: &Path, max_bytes: u64) -> io::Result<Self> {
        let mut list = VecDeque::new();
        for first_height in list_heights(directory, EXTENSION)? {
            let segment = Segment::new(directory, first_height);
            let byte_count = fs::metadata(&segment.path)?.len();
            list.push_back((segment, byte_count));
        }
        let Some((last, last_bytes)) = list.back_mut() else {
            return Err(create_corruption_error(format!("{} is empty", directory.display())));
        };
        let (next_height, valid_end, error) = last.find_valid_end()?;
        let was_corrupt = !last.is_incomplete((next_height, valid_end), *last_bytes)?;
        if was_corrupt {
            let byte_count = *last_bytes - valid_end;
            tracing::error!(%error, byte_count, "removing the corrupt height {next_height} and all later ones");
        }
        let file = File::options().append(true).open(&last.path)?;
        file.set_len(valid_end)?;
        file.sync_all()?;
        *last_bytes = valid_end;
        let byte_count = list.iter().map(|(_, byte_count)| byte_count).sum();
        Ok(Self {
            directory: directory.to_owned(),
            segment_bytes: MAX_SEGMENT_BYTES.min(max_bytes / 8),
            segments: Mutex::new(Segments { list, next_height, byte_count }),
            file: Mutex::new(file),
            was_corrupt,
        })
    }

    pub fn get_first_height(&self) -> Height {
        lock(&self.segments).list[0].0.first_height
    }

    /// Precedes the first height if the log is empty.
    pub fn get_last_height(&self) -> Height {
        lock(&self.segments).next_height - 1
    }

    pub fn get_byte_count(&self) -> u64 {
        lock(&self.segments).byte_count
    }

    /// Readers see the entry at once. After an error the log must be opened again.
    pub fn append_entry(&self, height: Height, parts: &[impl AsRef<[u8]>]) -> io::Result<()> {
        assert_eq!(height, self.get_last_height() + 1, "a log has no holes");
        let (last, last_bytes) = lock(&self.segments).list.back().cloned().expect("it has one");
        if last_bytes > self.segment_bytes || height - last.first_height >= MAX_SEGMENT_ENTRIES {
            self.start_segment(height)?;
        }
        let entry = encode_entry(height, parts);
        lock(&self.file).write_all(&entry).map_err(|error| {
            io::Error::other(format!("cannot write to {}: {error}", self.directory.display()))
        })?;
        let mut segments = lock(&self.segments);
        segments.list.back_mut().expect("it has one").1 += entry.len() as u64;
        segments.byte_count += entry.len() as u64;
        segments.next_height += 1;
        Ok(())
    }

    /// `first_height` becomes the next height. Those that it skips become corrupt entries.
    pub fn start_segment(&self, first_height: Height) -> io::Result<()> {
        let mut file = lock(&self.file);
        file.sync_data()?;
        let segment = Segment::new(&self.directory, first_height);
        *file = segment.create_file()?;
        let mut segments = lock(&self.segments);
        segments.list.push_back((segment, 0));
        segments.next_height = first_height;
        Ok(())
    }

    /// Returns the heights of the segment that has `height`. It takes no further entry.
    pub fn seal_segment(&self, height: Height) -> io::Result<RangeInclusive<Height>> {
        if lock(&self.segments).list.back().is_some_and(|(last, _)| last.first_height <= height) {
            self.start_segment(self.get_last_height() + 1)?;
        }
        let list = &lock(&self.segments).list;
        let index = list.partition_point(|(segment, _)| segment.first_height <= height);
        Ok(list[index - 1].0.first_height..=list[index].0.first_height - 1)
    }

    /// `entries` are the parts of each height of a sealed segment, which may have been removed since.
    pub fn replace_segment(
        &self,
        first_height: Height,
        entries: impl Iterator<Item = Vec<Vec<u8>>>,
    ) -> io::Result<()> {
        if first_height < self.get_first_height() {
            return Ok(());
        }
        let (path, segment) =
            (self.directory.join(NEW_SEGMENT_FILE), Segment::new(&self.directory, first_height));
        let mut file = File::create(&path)?;
        for (offset, parts) in (0..).zip(entries) {
            file.write_all(&encode_entry(first_height + offset, &parts))?;
        }
        file.sync_all()?;
        let byte_count = file.metadata()?.len();
        fs::rename(path, &segment.path)?;
        let mut segments = lock(&self.segments);
        let index = segments.list.partition_point(|(old, _)| old.first_height < first_height);
        let (_, old_bytes) = std::mem::replace(&mut segments.list[index], (segment, byte_count));
        segments.byte_count = segments.byte_count - old_bytes + byte_count;
        drop(segments);
        sync_directory(&self.directory)
    }

    pub fn sync_entries(&self) -> io::Result<()> {
        lock(&self.file).sync_data()
    }

    /// Fails as corrupt for a height that the log does not have.
    pub fn open_entry(&self, height: Height) -> io::Result<Entry> {
        let segments = lock(&self.segments);
        let count = segments.list.partition_point(|(segment, _)| segment.first_height <= height);
        let index = count.checked_sub(1).filter(|_| height < segments.next_height);
        let segment = index.map(|index| segments.list[index].0.clone()).ok_or_else(|| {
            create_corruption_error(format!("{} lacks height {height}", self.directory.display()))
        })?;
        drop(segments);
        let (entry, _) =
            segment.open_entry(height).map_err(|error| add_path(error, &segment.path))?;
        Ok(entry)
    }

    /// Returns the height through which the entries must be removed to leave at most `max_bytes`, or
    /// as few as the last segment allows.
    pub fn find_excess_end(&self, max_bytes: u64) -> Height {
        let segments = lock(&self.segments);
        let (mut byte_count, mut index) = (segments.byte_count, 0);
        while byte_count > max_bytes && index + 1 < segments.list.len() {
            byte_count -= segments.list[index].1;
            index += 1;
        }
        segments.list[index].0.first_height - 1
    }

    pub fn has_segment_through(&self, height: Height) -> bool {
        lock(&self.segments).list.get(1).is_some_and(|(next, _)| next.first_height <= height + 1)
    }

    /// Deletes the segments that have no later entry.
    pub fn remove_entries_through(&self, height: Height) -> io::Result<()> {
        while self.has_segment_through(height) {
            let mut segments = lock(&self.segments);
            let (segment, byte_count) = segments.list.pop_front().expect("it has two");
            segments.byte_count -= byte_count;
            drop(segments);
            fs::remove_file(&segment.path)?;
        }
        Ok(())
    }
}
