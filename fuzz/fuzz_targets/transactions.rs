//! Any transactions and queries of a permitted signer leave a state that followers reproduce.
#![no_main]

use leasehold_ledger_state::State;
use leasehold_protocol::wire::decode_messages;
use leasehold_protocol::*;

const CHAIN_ID: ChainId = ChainId([0; 8]);
const SIGNER: PublicKey = PublicKey([1; 32]);

fn apply_body(state: &State, body: Body) -> State {
    let valid_until_height = state.get_height() + 1;
    let transaction =
        Transaction { chain_id: CHAIN_ID, signer: SIGNER, valid_until_height, nonce: 0, body };
    let mut pending = state.begin_block();
    // A refused transaction leaves an empty block.
    let _ = pending.apply_transaction(&transaction.leave_unsigned());
    let (next, block, _) = pending.finish(0);
    assert_eq!(state.apply_block(&block).unwrap().0.get_hash(), next.get_hash());
    next
}

/// Has lease 1 with delegation 1, so that commits and the owner's transactions find a subject.
fn create_state() -> State {
    let permissions =
        vec![Permission::Administer, Permission::Execute, Permission::Write(String::new())];
    let principals = vec![Principal { name: "p".into(), keys: vec![SIGNER], permissions }];
    let genesis = Genesis {
        chain_id: CHAIN_ID,
        parameters: Parameters::default(),
        principals,
        import_hash: None,
    };
    let register = Body::Register(Registration {
        executor: "e".into(),
        address: "h:1".into(),
        capacity: 9,
        capacity_bytes: u64::MAX,
        predecessor: None,
        region: None,
        utilization_percent: 0,
        versions: leasehold_protocol::VersionRange::SUPPORTED,
        ..Default::default()
    });
    let delegate = Body::Delegate(Delegate {
        private_prefixes: Default::default(),
        public: Default::default(),
        name: "m".into(),
        keys: KeyList::new(["a", "b"]).unwrap(),
        operations: Default::default(),
        placement: Placement::default(),
        unlocked_keys: Default::default(),
        refunds: Default::default(),
        duration_blocks: 5,
        checkpoint_interval_ms: 1000,
        weight: 1,
        has_standby: false,
        reassigns: false,
        recovery_timeout_ms: None,
        is_recorded: false,
        prefixes: Default::default(),
        temporary: Default::default(),
        program: None,
        affinity: None,
    });
    let state =
        apply_body(&apply_body(&State::from_genesis(&genesis, None).unwrap(), register), delegate);
    assert!(state.is_active(DelegationNumber(1)));
    state
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut state = create_state();
    for request in decode_messages::<Result<Body, Query>>(input).flatten() {
        match request {
            Ok(body) => state = apply_body(&state, body),
            Err(query) => drop(state.answer_query(&query)),
        }
    }
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    assert_eq!(State::read_snapshot(&snapshot[..]).unwrap().get_hash(), state.get_hash());
});
