//! Settings of the executor's process.

/// Uses huge pages only while a large executor grows.
///
/// They make applying a quarter faster. But they waste about 20 MB, and creating one can stall the
/// loop for 10 ms, also when the kernel merges small pages later: see
/// `journal/executor-event-loop.md`.
pub(super) struct HugePagePolicy {
    peak_count: usize,
    is_allowed: bool,
}

impl HugePagePolicy {
    const MIN_DELEGATION_COUNT: usize = 8192;

    pub fn new() -> Self {
        allow_huge_pages(false);
        Self { peak_count: Self::MIN_DELEGATION_COUNT, is_allowed: false }
    }

    /// Called about once per second.
    pub fn update_setting(&mut self, delegation_count: usize) {
        let is_growing = delegation_count > self.peak_count;
        self.peak_count = self.peak_count.max(delegation_count);
        if std::mem::replace(&mut self.is_allowed, is_growing) != is_growing {
            allow_huge_pages(is_growing);
        }
    }
}

fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!(%error, is_allowed, "cannot change the use of huge pages");
    }
}
