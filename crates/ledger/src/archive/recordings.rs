//! An archive's recordings: their threads, the readers' queries, and the connections on which
//! executors upload them and other archives copy them.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use crossbeam_channel::Sender;
use leasehold_archive::Input;
use leasehold_archive::recordings::{
    Copier, Reading, RecordingSettings, Recordings, Writer, check_chunk,
};
use leasehold_config::LedgerConfig;
use leasehold_protocol::limits::count_blocks;
use leasehold_protocol::wire::{
    ChunkUpload, LedgerResponse, MAX_CHUNK_BYTES, NodeOperation, PublicAddresses,
    UploadAcknowledgement, decode_value, encode_value, take_frame,
};
use leasehold_protocol::{
    Answer, ChainId, Consistency, Error, Height, Permission, PublicKey, Query, RecordingPage,
    RecordingProgress, RecordingQuery, SignaturePurpose, Token,
};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::copy_access::CopyAccess;
use super::peers::{create_height_fetcher, create_recording_peers};
use super::readers::ReadKind;
use crate::NodeHandle;
use crate::operations::OperationRequest;
use crate::transport::{Closed, Transport};

const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
const DEFAULT_MAX_BYTES_PER_OWNER: u64 = 256 << 30;
/// An SDK asks another archive after 900 ms.
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);
/// A query looks this often for an entry that an executor or a peer is about to supply.
const MISSING_ENTRY_INTERVAL: Duration = Duration::from_millis(25);
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// An archive serves pages for this long after it has last learned the ledger's height, so that one
/// that is cut off neither keeps its readers nor honors an expired token.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(5);
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);
/// Of all executors' chunks that wait for the disk.
const MAX_UNSTORED_BYTES: usize = 256 << 20;

pub(super) struct RecordingsHandle {
    pub recordings: Arc<Recordings>,
    pub blocks: Sender<Input>,
    pub copy_access: Arc<CopyAccess>,
    unstored_bytes: Arc<Semaphore>,
    freshness: std::sync::Mutex<Freshness>,
}

#[derive(Default)]
struct Freshness {
    /// The start and the height of the last linearizable read.
    confirmation: Option<(Instant, Height)>,
    /// That of the last one in the background.
    request_time: Option<Instant>,
}

impl RecordingsHandle {
    /// Must be called inside a tokio runtime.
    pub fn start(
        config: &LedgerConfig,
        chain_id: ChainId,
        report_failure: impl FnOnce(anyhow::Error) + Send + 'static,
    ) -> anyhow::Result<Self> {
        let directory = config.data_dir.join("recordings");
        let settings = RecordingSettings {
            directory: directory.clone(),
            chain_id,
            retained_blocks: count_blocks(config.recording_retention.unwrap_or(DEFAULT_RETENTION)),
            max_bytes_per_owner: (config.max_recording_bytes_per_owner)
                .map_or(DEFAULT_MAX_BYTES_PER_OWNER, Into::into),
        };
        let byte_limit = settings.max_bytes_per_owner;
        let recordings = Recordings::open(settings)
            .with_context(|| format!("cannot open the recordings in {}", directory.display()))?;
        let (recordings, copy_access) =
            (Arc::new(recordings), Arc::new(CopyAccess::load(config, chain_id)?));
        let measured = recordings.clone();
        leasehold_metrics::watch_resource("owner_recording_bytes", move || {
            (
                measured.counters.max_owner_bytes.load(std::sync::atomic::Ordering::Relaxed),
                byte_limit,
            )
        });
        let (writer, (blocks, inputs)) =
            (Writer::new(recordings.clone()), Writer::create_block_queue());
        thread::Builder::new().name("recordings".to_owned()).spawn(move || {
            writer
                .run(&inputs)
                .context("cannot write the recordings")
                .unwrap_or_else(report_failure);
        })?;
        let peers = create_recording_peers(config, chain_id, &copy_access, Handle::current())?;
        let fetch_height = create_height_fetcher(config, chain_id, Handle::current())?;
        let copier = Copier::new(recordings.clone(), peers, fetch_height);
        thread::Builder::new().name("copier".to_owned()).spawn(move || copier.run())?;
        Ok(Self {
            recordings,
            blocks,
            copy_access,
            unstored_bytes: leasehold_metrics::watch_permits(
                "unstored_recording_bytes",
                MAX_UNSTORED_BYTES,
            ),
            freshness: Default::default(),
        })
    }

    fn lock_freshness(&self) -> std::sync::MutexGuard<'_, Freshness> {
        self.freshness.lock().expect("no holder of the lock panics")
    }

    /// Returns only with the connection's end, or once `check_sender` fails.
    async fn receive_uploads(
        &self,
        transport: &mut impl Transport,
        check_sender: impl Fn() -> Result<(), Error>,
    ) -> Result<(), Closed> {
        let (confirmation_sender, mut confirmations) = mpsc::unbounded_channel();
        let (mut acknowledgement, mut stream) = (UploadAcknowledgement::default(), Vec::new());
        let mut due_time = Instant::now() + ACKNOWLEDGEMENT_INTERVAL;
        loop {
            tokio::select! {
                Some(result) = confirmations.recv() => {
                    let stored_count: Option<u64> = result;
                    acknowledgement.stored_count += stored_count.ok_or(Closed(None))?;
                }
                payload = transport.read_payload() => {
                    let Some(payload) = payload? else { continue };
                    acknowledgement.received_bytes += payload.len() as u64;
                    stream.extend_from_slice(&payload);
                    let (uploads, byte_count) =
                        check_sender().and_then(|()| take_uploads(&mut stream)).map_err(|error| Closed(Some(error)))?;
                    if !uploads.is_empty() {
                        let permit = self.unstored_bytes.clone().acquire_many_owned(byte_count).await;
                        let mut confirmation =
                            UploadConfirmation { sender: confirmation_sender.clone(), stored_count: None };
                        let count = uploads.len() as u64;
                        self.recordings.store_uploads(uploads, move || {
                            confirmation.set_stored_count(count);
                            drop(permit);
                        });
                    }
                }
                () = sleep_until(due_time) => {}
            }
            transport.write_payload(encode_value(&acknowledgement).into()).await?;
            due_time = Instant::now() + ACKNOWLEDGEMENT_INTERVAL;
        }
    }

    /// Returns only with the connection's end.
    async fn answer_peer(&self, transport: &mut impl Transport) -> Result<(), Closed> {
        loop {
            let Some(payload) = transport.read_payload().await? else { continue };
            let recordings = self.recordings.clone();
            let read = move || {
                encode_value(
                    &decode_value(&payload).and_then(|request| recordings.answer_peer(&request)),
                )
            };
            let answer = tokio::task::spawn_blocking(read).await.map_err(|_| Closed(None))?;
            transport.write_payload(Bytes::from(answer)).await?;
        }
    }
}

/// Reports when it is dropped, so that a connection whose chunks were not stored closes.
struct UploadConfirmation {
    sender: mpsc::UnboundedSender<Option<u64>>,
    stored_count: Option<u64>,
}

impl UploadConfirmation {
    fn set_stored_count(&mut self, count: u64) {
        self.stored_count = Some(count);
    }
}

impl Drop for UploadConfirmation {
    fn drop(&mut self) {
        _ = self.sender.send(self.stored_count);
    }
}

/// Removes the whole frames from `stream`. Also returns their size.
fn take_uploads(stream: &mut Vec<u8>) -> Result<(Vec<ChunkUpload>, u32), Error> {
    let (mut uploads, mut rest) = (Vec::new(), &stream[..]);
    while let Some(encoding) = take_frame(&mut rest, MAX_CHUNK_BYTES)? {
        let upload: ChunkUpload = decode_value(encoding)?;
        check_chunk(&upload.chunk)?;
        uploads.push(upload);
    }
    let byte_count = stream.len() - rest.len();
    stream.drain(..byte_count);
    Ok((uploads, byte_count as u32))
}

impl NodeHandle {
    /// Serves `NodeOperation::UploadRecordings` or `CopyRecordings` until the connection ends.
    pub(crate) async fn transfer_recordings(
        &self,
        nonce: &[u8; 16],
        OperationRequest { id, key, proof, operation }: OperationRequest,
        transport: &mut impl Transport,
    ) -> Result<(), Closed> {
        let refuse = |error| Closed(Some(error));
        let is_upload = operation == NodeOperation::UploadRecordings;
        if is_upload {
            key.verify_digest(&SignaturePurpose::Connection.compute_digest(nonce), &proof)
                .and_then(|()| self.check_executor_key(key))
                .map_err(refuse)?;
        }
        let handle = match self.get_archive() {
            Ok(archive) => &archive.recordings,
            // The executor was started before these archives were added.
            Err(_) if is_upload => {
                let archives = self.get_config().archives.iter();
                let archives = archives.map(|archive| archive.address.clone()).collect();
                let addresses = PublicAddresses { archives, relays: Vec::new() };
                let response = encode_value(&LedgerResponse::PublicAddresses(addresses));
                return transport.write_payload(response.into()).await;
            }
            Err(error) => return Err(refuse(error)),
        };
        if !is_upload {
            handle.copy_access.check_request(nonce, key, &proof).await.map_err(refuse)?;
        }
        transport.write_payload(encode_value(&LedgerResponse::Received { id }).into()).await?;
        match is_upload {
            true => handle.receive_uploads(transport, || self.check_executor_key(key)).await,
            false => handle.answer_peer(transport).await,
        }
    }

    /// Needs no quorum, so that executors can upload during an outage of the ledger.
    fn check_executor_key(&self, key: PublicKey) -> Result<(), Error> {
        let answer = self.get_view().state.answer_query(&Query::Principals(Some(key)))?;
        let is_executor = matches!(answer, Answer::Principals(infos)
            if infos.iter().any(|info| info.principal.permissions.contains(&Permission::Execute)));
        is_executor
            .then_some(())
            .ok_or_else(|| Error::Unauthorized(format!("key {key} is not an executor's")))
    }

    /// `reader` is the connection's, which reads one page at a time. Also returns the page's height.
    pub(super) async fn read_recording(
        &self,
        (consistency, query): (Consistency, RecordingQuery),
        token: Option<Arc<Token>>,
        reader: &Mutex<()>,
    ) -> Result<(Height, RecordingPage), Error> {
        self.get_archive()?;
        let token = token.ok_or_else(|| {
            Error::Unauthorized("a recording needs its owner's key, or a valid token".to_owned())
        })?;
        match self.wait_for_page((consistency, &query), &token, reader).await {
            // A block that this archive lacks may have the delegation, or the token's signer.
            Err(Error::NotFound(_) | Error::Unauthorized(_))
                if consistency != Consistency::Linearizable =>
            {
                self.wait_for_page((Consistency::Linearizable, &query), &token, reader).await
            }
            result => result,
        }
    }

    async fn renew_confirmation(&self) -> Result<Height, Error> {
        let start_time = Instant::now();
        let height = self.find_min_height(Consistency::Linearizable).await?;
        let mut freshness = self.get_archive()?.recordings.lock_freshness();
        freshness.confirmation = freshness.confirmation.max(Some((start_time, height)));
        Ok(height)
    }

    /// Returns a height that the ledger had at most `MAX_CONFIRMATION_AGE` ago. While queries keep
    /// arriving, none waits for it.
    async fn find_recent_height(&self) -> Result<Height, Error> {
        {
            let mut freshness = self.get_archive()?.recordings.lock_freshness();
            if let Some((time, height)) = freshness.confirmation
                && time.elapsed() < MAX_CONFIRMATION_AGE
            {
                if freshness.request_time.map_or(time, |last| last.max(time)).elapsed()
                    >= CONFIRMATION_INTERVAL
                {
                    freshness.request_time = Some(Instant::now());
                    let node = self.clone();
                    tokio::spawn(async move { node.renew_confirmation().await });
                }
                return Ok(height);
            }
        }
        self.renew_confirmation().await
    }

    async fn wait_for_page(
        &self,
        (consistency, query): (Consistency, &RecordingQuery),
        token: &Arc<Token>,
        reader: &Mutex<()>,
    ) -> Result<(Height, RecordingPage), Error> {
        let recordings = &self.get_archive()?.recordings.recordings;
        let min_height = match consistency {
            Consistency::Linearizable => self.renew_confirmation().await?,
            _ => self.find_min_height(consistency).await?.max(self.find_recent_height().await?),
        }
        .max(Height(1));
        let (name, deadline) = (&self.get_config().name, Instant::now() + QUERY_TIMEOUT);
        let mut heights = recordings.subscribe_height();
        if timeout_at(deadline, heights.wait_for(|&height| height >= min_height)).await.is_err() {
            return Err(Error::Unavailable(format!("{name} has not stored height {min_height}")));
        }
        loop {
            let height = *heights.borrow_and_update();
            let (node, query_copy, token) = (self.clone(), query.clone(), token.clone());
            let read = move || {
                let recordings = &node.get_archive()?.recordings.recordings;
                let reading =
                    recordings.answer_query(&query_copy, &token, &node.get_view().state)?;
                let byte_count = match &reading {
                    Reading::Page(page, _) => page.count_bytes(),
                    Reading::Missing => 0,
                };
                Ok((reading, byte_count))
            };
            let reading = {
                let _reader = reader.lock().await;
                self.run_disk_read(ReadKind::Recording, read).await?
            };
            let now = Instant::now();
            let delay = match reading {
                Reading::Page(page, delay) => {
                    let is_idle =
                        page.progress == RecordingProgress::Current && page.count_bytes() == 0;
                    if !is_idle || !query.waits || now >= deadline {
                        return Ok((height, page));
                    }
                    delay.unwrap_or(QUERY_TIMEOUT)
                }
                Reading::Missing if now >= deadline => {
                    return Err(Error::Unavailable(format!(
                        "{name} lacks the next transaction, which an executor or another archive may have"
                    )));
                }
                Reading::Missing => MISSING_ENTRY_INTERVAL,
            };
            drop(timeout_at(deadline.min(now + delay), heights.changed()).await);
        }
    }
}
