//! The stream of a recording's frames.

use leasehold_client::{Client, RecordingFrame, RecordingOptions, Result};

use super::{Call, to_stream};
use crate::arguments::Arguments;
use crate::handle::pack_written_values;
use crate::value::Value;

pub fn create_recording_call(mut client: Client, arguments: &mut Arguments) -> Result<Call> {
    if let Some(token) = arguments.take::<Option<String>>("token")? {
        client = client.with_token(token)?;
    }
    let options = RecordingOptions {
        follow: arguments.take_or("follow", false)?,
        from_latest: arguments.take_or("from_latest", false)?,
    };
    let recording =
        client.read_recording_with_options(arguments.take_or("name", String::new())?, options);
    let packs_updates = arguments.take_or("pack_updates", false)?;
    // The last element has the keys of the previous frame, if updates are packed.
    let stream = to_stream((recording, packs_updates, None), |(recording, packs_updates, keys)| {
        Box::pin(async {
            let Some(frame) = recording.next_frame().await? else { return Ok(None) };
            let has_same_keys = keys.as_ref() == Some(&frame.state.keys);
            *keys = packs_updates.then(|| frame.state.keys.clone());
            Ok(Some(describe_frame(&frame, has_same_keys)))
        })
    });
    Ok(Box::pin(async { Ok(stream) }))
}

/// With `may_pack`, an update has the `changes` and `version` of a packed notice in place of
/// `state` and `changed_keys`.
fn describe_frame(frame: &RecordingFrame, may_pack: bool) -> Value {
    let RecordingFrame { sequence, state, update, time_ms, input, missed_count } = frame;
    let packed = update.as_ref().filter(|_| may_pack);
    map! {
        sequence,
        delegation: state.delegation,
        time_ms,
        writer: update.as_ref().and_then(|update| update.writer),
        input: input.as_deref(),
        missed_count,
        state: packed.is_none().then_some(state),
        changed_keys: packed.is_none().then(|| frame.list_changed_keys()),
        changes: packed.map(|update| pack_written_values(state, update)).as_deref(),
        version: packed.map(|update| update.get_version(state.delegation)),
    }
}
