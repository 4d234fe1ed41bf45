//! Signed encodings and the handshake refuse every alteration.

use leasehold_protocol::wire::Hello;
use leasehold_protocol::*;

const CHAIN_ID: ChainId = ChainId([1; 8]);

fn iterate_bit_flips(encoding: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..encoding.len() * 8).map(|bit| {
        let mut altered = encoding.to_vec();
        altered[bit / 8] ^= 1 << (bit % 8);
        altered
    })
}

#[test]
fn refuses_a_transaction_with_any_bit_changed() {
    let key = SigningKey::from_seed([7; 32]);
    let body =
        Body::Write { keys: KeyList::new(["a", "b"]).unwrap(), operations: vec![2, 0].into() };
    let signed = Transaction {
        chain_id: CHAIN_ID,
        signer: key.get_public_key(),
        valid_until_height: Height(9),
        nonce: 1,
        body,
    }
    .sign(&key);
    let verify = |encoding: Vec<u8>| {
        SignedTransaction::decode(encoding.into())
            .and_then(|decoded| decoded.verify_signature().map(|()| decoded))
    };
    assert_eq!(verify(signed.encoding.to_vec()).as_ref(), Ok(&signed));
    assert_eq!(
        signed.get_footprint(),
        Footprint { bytes: signed.encoding.len() as u32, items: 2, delegations: 0 }
    );
    assert!(iterate_bit_flips(&signed.encoding).all(|altered| verify(altered).is_err()));
}

#[test]
fn refuses_a_token_with_any_bit_changed_or_from_another_chain() {
    let key = SigningKey::from_seed([7; 32]);
    let access = Access::Writer {
        origin: DelegationNumber(4),
        slot: 2,
        scope: TokenOptions::from_rules([Rule::increase("a")]).to_scope().unwrap(),
    };
    let token = Token {
        chain_id: CHAIN_ID,
        signer: key.get_public_key(),
        valid_until_height: Height(9),
        access,
    };
    let encoding = token.sign(&key);
    assert_eq!(Token::verify(&encoding, CHAIN_ID), Ok(token));
    assert!(Token::verify(&encoding, ChainId([2; 8])).is_err());
    assert!(iterate_bit_flips(&encoding).all(|altered| Token::verify(&altered, CHAIN_ID).is_err()));
}

#[test]
fn names_the_mismatch_in_a_handshake() {
    let hello = Hello { chain_id: CHAIN_ID, nonce: [3; 16] };
    let get_message =
        |payload: &[u8], chain_id| Hello::decode(payload, chain_id).unwrap_err().to_string();
    let mut other_version = hello.encode();
    other_version[4] = 99;
    assert_eq!(Hello::decode(&hello.encode(), CHAIN_ID), Ok(hello));
    assert!(get_message(&other_version, CHAIN_ID).contains("protocol version 99"));
    assert!(get_message(&hello.encode(), ChainId([2; 8])).contains("chain 0101010101010101"));
    assert!(get_message(b"GET / HTTP/1.1", CHAIN_ID).contains("not a Leasehold handshake"));
}

#[test]
fn accepts_a_token_of_an_earlier_version_without_the_right_to_report() {
    let key = SigningKey::from_seed([7; 32]);
    let (signer, origin) = (key.get_public_key(), DelegationNumber(4));
    let scope = Scope { may_report: false, ..TokenOptions::for_calls().to_scope().unwrap() };
    let accesses =
        [(Access::Writer { origin, slot: 2, scope }, 3), (Access::Observer { origin }, 0)];
    for (access, added_bytes) in accesses {
        let token = Token { chain_id: CHAIN_ID, signer, valid_until_height: Height(9), access };
        for version in [2u8, 3] {
            let mut encoding = wire::encode_value(&(version, &token));
            encoding.truncate(encoding.len() - added_bytes);
            encoding.extend(key.sign_digest(&SignaturePurpose::Token.compute_digest(&encoding)));
            assert_eq!(Token::verify(&encoding, CHAIN_ID).as_ref(), Ok(&token));
        }
    }
}

#[test]
fn accepts_a_token_of_version_4_without_the_right_to_send() {
    let key = SigningKey::from_seed([7; 32]);
    let scope = TokenOptions::for_calls().to_scope().unwrap();
    assert!(scope.may_report && !scope.may_send);
    let (signer, origin) = (key.get_public_key(), DelegationNumber(4));
    let access = Access::Writer { origin, slot: 2, scope };
    let token = Token { chain_id: CHAIN_ID, signer, valid_until_height: Height(9), access };
    let mut encoding = wire::encode_value(&(4u8, &token));
    encoding.truncate(encoding.len() - 2);
    encoding.extend(key.sign_digest(&SignaturePurpose::Token.compute_digest(&encoding)));
    assert_eq!(Token::verify(&encoding, CHAIN_ID), Ok(token));
}
