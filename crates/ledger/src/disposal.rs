//! A thread that drops retired views, because freeing a block's state takes tens of milliseconds.

use std::thread;

use crossbeam_channel::Sender;

enum Message<T> {
    Retire(T),
    /// The sender is dropped after every earlier value.
    Flush(Sender<()>),
}

/// Retains each value until the next arrives, so that its reference outlasts those of the readers.
pub(crate) struct Disposal<T>(Sender<Message<T>>);

impl<T: Send + 'static> Disposal<T> {
    pub fn start() -> Self {
        let (sender, messages) = crossbeam_channel::bounded(1);
        let builder = thread::Builder::new().name("disposal".to_owned());
        let thread = builder.spawn(move || {
            leasehold_os::mark_background();
            let mut retained = None;
            for message in messages {
                match message {
                    Message::Retire(value) => drop(retained.replace(value)),
                    Message::Flush(_sender) => drop(retained.take()),
                }
            }
        });
        thread.expect("the process can start threads");
        Self(sender)
    }

    /// Drops `value` on the calling thread if the queue is full, which bounds the retained memory.
    pub fn retire_value(&self, value: T) {
        drop(self.0.try_send(Message::Retire(value)));
    }

    pub fn wait_until_empty(&self) {
        let (sender, flushed) = crossbeam_channel::bounded(0);
        drop(self.0.send(Message::Flush(sender)));
        _ = flushed.recv();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use super::*;

    struct SlowDrop {
        _reference: Arc<()>,
    }

    impl Drop for SlowDrop {
        fn drop(&mut self) {
            thread::sleep(Duration::from_millis(20));
        }
    }

    #[test]
    fn has_dropped_every_value_after_waiting() {
        let (disposal, reference) = (Disposal::start(), Arc::new(()));
        for value_count in 1..=4 {
            for _ in 0..value_count {
                disposal.retire_value(SlowDrop { _reference: reference.clone() });
            }
            assert!(Arc::strong_count(&reference) > 1);
            disposal.wait_until_empty();
            assert_eq!(Arc::strong_count(&reference), 1);
        }
    }
}
