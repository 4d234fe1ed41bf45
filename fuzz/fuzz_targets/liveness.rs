//! Probes, echoes, gossip and the record of the connected clock, and the monitor that takes them.
#![no_main]

use std::time::Duration;

use leasehold_ledger_core::{Sequencer, View};
use leasehold_ledger_state::State;
use leasehold_protocol::wire::{Echo, Probe, ProbeKey, decode_datagram};
use leasehold_protocol::{ChainId, Genesis, LeaseId, Permission, Principal, SigningKey, Time};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (key, chain_id) = (SigningKey::from_seed([1; 32]), ChainId([0; 8]));
    let probe_key = ProbeKey::derive(&key, chain_id, LeaseId(1), 0);
    assert_eq!(decode_datagram::<Probe>(input, |_| Some(probe_key)), None);
    assert_eq!(decode_datagram::<Echo>(input, |_| Some(probe_key)), None);

    let principals = vec![Principal {
        name: "admin".to_owned(),
        keys: vec![key.get_public_key()],
        permissions: vec![Permission::Administer],
    }];
    let genesis =
        Genesis { chain_id, parameters: Default::default(), principals, import_hash: None };
    let state = State::from_genesis(&genesis, None).unwrap();
    let sequencer = Sequencer::new("ledger-1", 0, Default::default(), state);
    let mut view = View::clone(sequencer.get_view());
    view.is_recovered = true;
    let (mut monitor, mut now) = (view.liveness.lock_monitor(), Time::ZERO);
    let mut messages = input.split(|&byte| byte == b'|');
    monitor.restore_record(now, messages.next().unwrap());
    for message in messages {
        let [from, delay, data @ ..] = message else { continue };
        now += Duration::from_millis(u64::from(*delay) * 4);
        monitor.handle_gossip(now, (*from).into(), data);
        assert!(!monitor.handle_datagram(([127, 0, 0, 1], 1).into(), data));
        assert!(monitor.handle_timeout(now, &view).probes.is_empty());
    }
});
