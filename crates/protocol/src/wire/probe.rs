//! The UDP datagrams between a voter and an executor: a message, followed by its MAC.
//!
//! The executor gives each voter a key with [`super::LedgerRequest::IdentifyLease`]. A key is valid
//! for one chain, lease and voter. Numbers that only grow make a replayed datagram ineffective.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{decode_value, encode_value};
use crate::{ChainId, Height, LeaseId, NodeIndex, SigningKey};

const MAC_BYTES: usize = 16;
/// Exceeds every valid datagram.
pub const MAX_DATAGRAM_BYTES: usize = 512;

/// From a voter to an executor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub voter: NodeIndex,
    /// That of the last echo that the voter accepted.
    pub echo_number: u64,
    /// Counts the probes since that echo. Together, the two order all probes for one key, also
    /// across a restart of the voter.
    pub index: u8,
    /// The voters' connected clock.
    pub clock_ms: u64,
    pub height: Height,
    /// Changes whenever the voter's process has been paused.
    pub pause_count: u8,
}

/// From an executor to a voter, which sends its next probes to the source address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    pub lease: LeaseId,
    pub number: u64,
    /// That of the probe. Without it, the echo only asks for probes.
    pub clock_ms: Option<u64>,
}

pub trait Datagram: Serialize + DeserializeOwned {
    /// Keeps a datagram from being valid in the other direction.
    const DIRECTION: u8;
}

impl Datagram for Probe {
    const DIRECTION: u8 = 0;
}

impl Datagram for Echo {
    const DIRECTION: u8 = 1;
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeKey([u8; 32]);

impl std::fmt::Debug for ProbeKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ProbeKey").finish_non_exhaustive()
    }
}

impl ProbeKey {
    pub fn derive(key: &SigningKey, chain_id: ChainId, lease: LeaseId, voter: NodeIndex) -> Self {
        let material = encode_value(&(key.to_seed(), chain_id, lease, voter));
        Self(blake3::derive_key("leasehold 1 probe key", &material))
    }

    pub fn encode_datagram<T: Datagram>(&self, message: &T) -> Vec<u8> {
        let mut datagram = encode_value(message);
        datagram.extend(self.compute_mac::<T>(&datagram).to_le_bytes());
        datagram
    }

    /// An integer, so that a comparison takes constant time.
    fn compute_mac<T: Datagram>(&self, encoding: &[u8]) -> u128 {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        let mut mac = [0; MAC_BYTES];
        hasher.update(&[T::DIRECTION]).update(encoding).finalize_xof().fill(&mut mac);
        u128::from_le_bytes(mac)
    }
}

/// Returns the message, if its MAC is valid under the key that `find_key` selects for it.
pub fn decode_datagram<T: Datagram>(
    datagram: &[u8],
    find_key: impl FnOnce(&T) -> Option<ProbeKey>,
) -> Option<T> {
    let (encoding, mac) = datagram.split_last_chunk::<MAC_BYTES>()?;
    let message = decode_value(encoding).ok()?;
    (find_key(&message)?.compute_mac::<T>(encoding) == u128::from_le_bytes(*mac)).then_some(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ECHO: Echo =
        Echo { lease: LeaseId(u64::MAX), number: u64::MAX, clock_ms: Some(u64::MAX) };

    fn derive_key([seed, chain, lease, voter]: [u8; 4]) -> ProbeKey {
        let key = SigningKey::from_seed([seed; 32]);
        ProbeKey::derive(&key, ChainId([chain; 8]), LeaseId(lease.into()), voter.into())
    }

    #[test]
    fn accepts_a_datagram_only_unchanged_and_for_its_signer_chain_lease_and_voter() {
        let key = derive_key([0; 4]);
        let datagram = key.encode_datagram(&ECHO);
        assert_eq!(decode_datagram(&datagram, |_| Some(key)), Some(ECHO));
        for inputs in [[1, 0, 0, 0], [0, 1, 0, 0], [0, 0, 1, 0], [0, 0, 0, 1]] {
            assert_eq!(decode_datagram::<Echo>(&datagram, |_| Some(derive_key(inputs))), None);
        }
        for index in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[index] ^= 1;
            assert_eq!(decode_datagram::<Echo>(&changed, |_| Some(key)), None);
            assert_eq!(decode_datagram::<Echo>(&datagram[..index], |_| Some(key)), None);
        }
    }

    #[test]
    fn refuses_a_datagram_in_the_other_direction() {
        let key = derive_key([0; 4]);
        let encoding = encode_value(&ECHO);
        assert_ne!(key.compute_mac::<Echo>(&encoding), key.compute_mac::<Probe>(&encoding));
    }

    #[test]
    fn fits_the_largest_datagrams_into_the_limit() {
        let probe = Probe {
            voter: NodeIndex::MAX,
            echo_number: u64::MAX,
            index: u8::MAX,
            clock_ms: u64::MAX,
            height: Height(u64::MAX),
            pause_count: u8::MAX,
        };
        let key = derive_key([0; 4]);
        assert!(key.encode_datagram(&probe).len() < MAX_DATAGRAM_BYTES);
        assert!(key.encode_datagram(&ECHO).len() < MAX_DATAGRAM_BYTES);
    }
}
