use std::io::ErrorKind;

use leasehold_net::{FRAME_TIMEOUT, FrameBudget, FrameReader, find_protocol_error, write_frame};
use tokio::io::{AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, sleep, timeout};

const MAX_FRAME_BYTES: usize = 100_000;

fn create_pair(pipe_bytes: usize) -> (DuplexStream, FrameReader<DuplexStream>) {
    let (output, input) = duplex(pipe_bytes);
    (output, FrameReader::new(input, MAX_FRAME_BYTES))
}

#[tokio::test]
async fn reassembles_frames_of_every_size() {
    let payloads = [0, 1, 32_764, 32_765, MAX_FRAME_BYTES, 5].map(|size| vec![size as u8; size]);
    for pipe_bytes in [3, 1 << 20] {
        let (mut output, mut reader) = create_pair(pipe_bytes);
        let sent = payloads.clone();
        tokio::spawn(async move {
            for payload in sent {
                write_frame(&mut output, &payload).await.unwrap();
            }
        });
        for expected in &payloads {
            assert_eq!(reader.read_frame().await.unwrap().unwrap(), expected);
        }
        assert_eq!(reader.read_frame().await.unwrap(), None);
    }
}

#[tokio::test]
async fn names_tls_if_the_peer_sends_an_alert_or_a_handshake() {
    for record in [[21, 3, 3, 0, 2], [22, 3, 1, 1, 0]] {
        let (mut output, mut reader) = create_pair(64);
        output.write_all(&record).await.unwrap();
        assert!(reader.read_frame().await.unwrap_err().to_string().contains("the peer uses TLS"));
    }
}

#[tokio::test]
async fn refuses_an_oversized_frame_from_its_header() {
    let (mut output, mut reader) = create_pair(64);
    output.write_u32_le(MAX_FRAME_BYTES as u32 + 1).await.unwrap();
    let error = reader.read_frame().await.unwrap_err();
    assert_eq!(find_protocol_error(&error).unwrap().get_code(), "too_large");
}

#[tokio::test]
async fn reports_a_truncated_frame() {
    let (mut output, mut reader) = create_pair(64);
    output.write_all(&[9, 0, 0, 0, 1]).await.unwrap();
    drop(output);
    assert_eq!(reader.read_frame().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test(start_paused = true)]
async fn times_out_a_slow_frame_but_not_an_idle_connection() {
    let (mut output, mut reader) = create_pair(64);
    reader.set_frame_timeout(Some(FRAME_TIMEOUT));
    assert!(timeout(FRAME_TIMEOUT * 10, reader.read_frame()).await.is_err());
    tokio::spawn(async move {
        output.write_u32_le(1000).await.unwrap();
        while output.write_u8(0).await.is_ok() {
            sleep(FRAME_TIMEOUT / 4).await;
        }
    });
    let start = Instant::now();
    assert_eq!(reader.read_frame().await.unwrap_err().kind(), ErrorKind::TimedOut);
    assert_eq!(start.elapsed(), FRAME_TIMEOUT);
}

/// Returns a reader that has received `byte_count` bytes of the largest frame, and its input.
async fn start_frame(
    budget: &FrameBudget,
    byte_count: usize,
) -> (DuplexStream, FrameReader<DuplexStream>) {
    let (mut output, mut reader) = create_pair(1 << 20);
    reader.set_budget(Some(budget.clone()));
    output.write_u32_le(MAX_FRAME_BYTES as u32).await.unwrap();
    output.write_all(&vec![0; byte_count]).await.unwrap();
    assert!(timeout(FRAME_TIMEOUT, reader.read_frame()).await.is_err());
    (output, reader)
}

#[tokio::test(start_paused = true)]
async fn delays_only_large_frames_and_only_for_bytes_that_have_arrived() {
    let budget = FrameBudget::new(2 * MAX_FRAME_BYTES);
    let (mut output, mut reader) = create_pair(1 << 20);
    reader.set_budget(Some(budget.clone()));
    let mut stalled = Vec::new();
    for _ in 0..200 {
        stalled.push(start_frame(&budget, 0).await);
    }
    write_frame(&mut output, &[0; MAX_FRAME_BYTES]).await.unwrap();
    assert!(timeout(FRAME_TIMEOUT, reader.read_frame()).await.unwrap().is_ok());

    for _ in 0..2 {
        stalled.push(start_frame(&budget, MAX_FRAME_BYTES - 1).await);
    }
    write_frame(&mut output, b"small").await.unwrap();
    write_frame(&mut output, &[0; MAX_FRAME_BYTES]).await.unwrap();
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), &b"small"[..]);
    assert!(timeout(FRAME_TIMEOUT, reader.read_frame()).await.is_err());
    drop(stalled);
    assert_eq!(reader.read_frame().await.unwrap().unwrap().len(), MAX_FRAME_BYTES);
}

#[tokio::test(start_paused = true)]
async fn completes_concurrent_frames_that_together_exceed_the_budget() {
    let budget = FrameBudget::new(2 * MAX_FRAME_BYTES);
    let mut readers = tokio::task::JoinSet::new();
    for _ in 0..20 {
        let (mut output, mut reader) = create_pair(1000);
        reader.set_budget(Some(budget.clone()));
        tokio::spawn(async move { write_frame(&mut output, &[0; MAX_FRAME_BYTES]).await });
        readers.spawn(async move { reader.read_frame().await.unwrap().unwrap().len() });
    }
    assert_eq!(timeout(FRAME_TIMEOUT, readers.join_all()).await.unwrap(), [MAX_FRAME_BYTES; 20]);
}

#[tokio::test(start_paused = true)]
async fn a_frame_outlasts_its_timeout_only_at_the_minimum_rate() {
    use tokio::io::AsyncWriteExt;
    const FRAME_BYTES: usize = 100 * leasehold_net::MIN_FRAME_BYTES_PER_S as usize;
    for (piece_count, is_expected) in [(100, true), (200, false)] {
        let (mut sender, receiver) = tokio::io::duplex(FRAME_BYTES);
        let mut reader = FrameReader::new(receiver, FRAME_BYTES);
        reader.set_frame_timeout(Some(leasehold_net::FRAME_TIMEOUT));
        tokio::spawn(async move {
            sender.write_u32_le(FRAME_BYTES as u32).await?;
            for _ in 0..piece_count {
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
                sender.write_all(&vec![0; FRAME_BYTES / piece_count]).await?;
            }
            std::io::Result::Ok(())
        });
        assert_eq!(reader.read_frame().await.is_ok(), is_expected, "{piece_count} pieces");
    }
}

#[tokio::test(start_paused = true)]
async fn idle_timeout_ends_silence_but_not_a_slow_frame() {
    let (mut output, mut reader) = create_pair(100);
    reader.set_idle_timeout(FRAME_TIMEOUT);
    let send_slowly = async {
        for byte in [2, 0, 0, 0, 7, 7, 2] {
            sleep(FRAME_TIMEOUT / 2).await;
            output.write_all(&[byte]).await.unwrap();
        }
    };
    let ((), frame) = tokio::join!(send_slowly, reader.read_frame());
    assert_eq!(frame.unwrap().unwrap(), [7, 7][..]);
    let start = Instant::now();
    assert_eq!(reader.read_frame().await.unwrap_err().kind(), ErrorKind::TimedOut);
    assert_eq!(start.elapsed(), FRAME_TIMEOUT);
}
