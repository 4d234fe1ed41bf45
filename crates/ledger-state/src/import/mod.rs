//! Converts an import file of any size and order to pages whose keys ascend, in bounded memory.

mod sort;

use std::io::{self, BufReader, Read, Seek, Write};

use leasehold_protocol::import::ImportReader;
use leasehold_protocol::{FileHash, Height};

use self::sort::{MAX_RUN_BYTES, RunMerger};
use crate::packed_version::pack_version;
use crate::records::{count_record_bytes, encode_value_header};
use crate::snapshot::to_io_error;
use crate::store::{Digest, Page, SharedPage};

const READ_BUFFER_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ImportTotals {
    pub digest: Digest,
    pub record_count: usize,
    pub charged_bytes: u64,
}

/// Fails if a node would refuse the import file. If it is unsorted, `scratch` gets a copy of it.
pub fn check_import(
    input: &mut (impl Read + Seek),
    scratch: impl Read + Write + Seek,
) -> io::Result<()> {
    read_sorted_pages(input, None, scratch, |mut pages| {
        (&mut pages).try_for_each(|page| page.map(drop))
    })
    .map(drop)
}

/// Passes the file's pages to `consume_pages` as they are read. At the first key that descends, that
/// call gets an error, and a second call gets the pages from a sort in `scratch`.
pub(crate) fn read_sorted_pages<T>(
    input: &mut (impl Read + Seek),
    expected_hash: Option<FileHash>,
    scratch: impl Read + Write + Seek,
    mut consume_pages: impl FnMut(&mut dyn Iterator<Item = io::Result<SharedPage>>) -> io::Result<T>,
) -> io::Result<(T, ImportTotals)> {
    let mut pages = PageReader::new(ImportFile::new(&mut *input, expected_hash)?);
    let result = consume_pages(&mut pages);
    if !pages.is_unsorted {
        return Ok((result?, pages.totals));
    }
    drop((pages, result));
    input.rewind()?;
    let mut file = ImportFile::new(input, expected_hash)?;
    let mut pages = PageReader::new(RunMerger::sort_records(&mut file, scratch, MAX_RUN_BYTES)?);
    Ok((consume_pages(&mut pages)?, pages.totals))
}

trait RecordSource {
    /// Returns the next key and its value, or `None` at the end.
    fn read_record(&mut self) -> io::Result<Option<(&[u8], &[u8])>>;
}

/// Ends with an error if the file does not have `expected_hash`.
struct ImportFile<R: Read> {
    reader: ImportReader<BufReader<HashingReader<R>>>,
    expected_hash: Option<FileHash>,
}

impl<R: Read> ImportFile<R> {
    fn new(input: R, expected_hash: Option<FileHash>) -> io::Result<Self> {
        let input = HashingReader { input, hasher: blake3::Hasher::new() };
        let reader = ImportReader::new(BufReader::with_capacity(READ_BUFFER_BYTES, input))?;
        Ok(Self { reader, expected_hash })
    }
}

impl<R: Read> RecordSource for ImportFile<R> {
    fn read_record(&mut self) -> io::Result<Option<(&[u8], &[u8])>> {
        if self.reader.read_record()?.is_some() {
            return Ok(Some(self.reader.get_record()));
        }
        let hash = FileHash(self.reader.get_input().get_ref().hasher.finalize().into());
        match self.expected_hash {
            Some(expected_hash) if hash != expected_hash => Err(to_io_error(format!(
                "the import file has hash {hash}, but genesis has import_hash {expected_hash}"
            ))),
            _ => Ok(None),
        }
    }
}

struct HashingReader<R> {
    input: R,
    hasher: blake3::Hasher,
}

impl<R: Read> Read for HashingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}

/// Ends with an error at the first key that does not ascend.
struct PageReader<S> {
    /// `None` after the end or an error.
    source: Option<S>,
    /// Has the last record that was read.
    open_page: Page,
    totals: ImportTotals,
    is_unsorted: bool,
}

impl<S: RecordSource> PageReader<S> {
    fn new(source: S) -> Self {
        let (open_page, totals) = Default::default();
        Self { source: Some(source), open_page, totals, is_unsorted: false }
    }

    fn read_page(&mut self) -> io::Result<Page> {
        let Some(mut source) = self.source.take() else { return Ok(Page::default()) };
        let header = encode_value_header(pack_version(Height(0), 0), None);
        while let Some((key, value)) = source.read_record()? {
            if !self.open_page.is_empty() && key <= self.open_page.get_last_key() {
                self.is_unsorted = key < self.open_page.get_last_key();
                let key = String::from_utf8_lossy(key);
                return Err(to_io_error(match self.is_unsorted {
                    true => format!("key {key:?} of the import file is out of order"),
                    false => format!("the import file lists key {key:?} twice"),
                }));
            }
            self.totals.charged_bytes += count_record_bytes(key, Some(value));
            if !self.open_page.try_push(key, &[&header, value]) {
                let full_page = std::mem::take(&mut self.open_page);
                self.open_page.try_push(key, &[&header, value]);
                self.source = Some(source);
                return Ok(full_page);
            }
        }
        Ok(std::mem::take(&mut self.open_page))
    }
}

impl<S: RecordSource> Iterator for PageReader<S> {
    type Item = io::Result<SharedPage>;

    fn next(&mut self) -> Option<Self::Item> {
        let page = match self.read_page() {
            Ok(page) => Some(page).filter(|page| !page.is_empty())?,
            Err(error) => return Some(Err(error)),
        };
        self.totals.digest = self.totals.digest.wrapping_add(page.compute_digest());
        self.totals.record_count += page.len();
        Some(Ok(page.into()))
    }
}
