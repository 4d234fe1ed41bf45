//! Signatures. Each purpose hashes under its own context, so none is valid for another.

use ed25519_dalek::{Signature, Signer, VerifyingKey};

use crate::{Error, PublicKey};

pub const SIGNATURE_BYTES: usize = 64;

#[derive(Clone, Copy, Debug)]
pub enum SignaturePurpose {
    Transaction,
    Token,
    /// Proves possession of a key to one connection, whose `Hello` nonce is the message.
    Connection,
    /// Proves to a standby that a stream is from its group's primary.
    Stream,
}

impl SignaturePurpose {
    /// Returns what is signed in place of `message`: BLAKE3 is several times faster than the
    /// two SHA-512 passes of ed25519, which matters for commits of hundreds of kilobytes.
    pub fn compute_digest(self, message: &[u8]) -> [u8; 32] {
        let context = match self {
            Self::Transaction => "leasehold 1 transaction",
            Self::Token => "leasehold 1 token",
            Self::Connection => "leasehold 1 connection",
            Self::Stream => "leasehold 1 stream",
        };
        blake3::derive_key(context, message)
    }
}

/// An ed25519 private key. Its `Debug` output shows the public key only.
#[derive(Clone, Debug)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&seed))
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign_digest(&self, digest: &[u8; 32]) -> [u8; SIGNATURE_BYTES] {
        self.0.sign(digest).to_bytes()
    }
}

impl PublicKey {
    pub fn verify_digest(&self, digest: &[u8; 32], signature: &[u8]) -> Result<(), Error> {
        let verify = || {
            VerifyingKey::from_bytes(&self.0)?
                .verify_strict(digest, &Signature::from_slice(signature)?)
        };
        verify()
            .map_err(|_| Error::Unauthorized(format!("the signature is not valid for key {self}")))
    }
}

/// Splits a signed encoding into its message and its trailing signature.
pub(crate) fn split_signature(encoding: &[u8]) -> Result<(&[u8], &[u8; SIGNATURE_BYTES]), Error> {
    encoding.split_last_chunk().ok_or_else(|| {
        Error::Malformed(format!("{} bytes cannot hold a signature", encoding.len()))
    })
}
