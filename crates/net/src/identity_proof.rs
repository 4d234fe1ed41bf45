//! Proves a node's identity inside a connection whose listener asks for no certificate.

use std::io;
use std::sync::Arc;

use leasehold_protocol::wire::{decode_value, encode_value};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;

use crate::{NodeIdentity, TlsFiles, create_provider, load_certified_key};

/// No message that TLS signs starts with it.
const CONTEXT: &[u8] = b"leasehold identity proof\0";

/// A chain of certificates, a TLS signature scheme and a signature.
type Proof = (Vec<Vec<u8>>, u16, Vec<u8>);

pub struct IdentityProver {
    key: CertifiedKey,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl IdentityProver {
    pub fn load(files: &TlsFiles) -> io::Result<Self> {
        let key = load_certified_key(&files.certificate, &files.key)?;
        Ok(Self { key, verifier: files.load_client_verifier()? })
    }

    /// `challenge` must contain a nonce of the verifier.
    pub fn create_proof(&self, challenge: &[u8]) -> io::Result<Vec<u8>> {
        let signer = (self.key.key.choose_scheme(&self.verifier.supported_verify_schemes()))
            .ok_or_else(|| io::Error::other("the TLS key has no supported signature scheme"))?;
        let signature = signer.sign(&[CONTEXT, challenge].concat()).map_err(io::Error::other)?;
        let chain = self.key.cert.iter().map(|certificate| certificate.to_vec()).collect();
        let proof: Proof = (chain, signer.scheme().into(), signature);
        Ok(encode_value(&proof))
    }

    /// Succeeds if a node with `identity`, under this node's authority, has signed `challenge`.
    pub fn verify_proof(
        &self,
        proof: &[u8],
        challenge: &[u8],
        identity: NodeIdentity,
    ) -> io::Result<()> {
        let (chain, scheme, signature): Proof = decode_value(proof).map_err(io::Error::other)?;
        let chain = Vec::from_iter(chain.into_iter().map(CertificateDer::from));
        let (certificate, intermediates) =
            chain.split_first().ok_or_else(|| io::Error::other("the proof has no certificate"))?;
        (self.verifier.verify_client_cert(certificate, intermediates, UnixTime::now()))
            .map_err(io::Error::other)?;
        identity.check_certificate(certificate)?;
        let signer = webpki::EndEntityCert::try_from(certificate).map_err(io::Error::other)?;
        let (message, mapping) = (
            [CONTEXT, challenge].concat(),
            create_provider().signature_verification_algorithms.mapping,
        );
        let is_valid = (mapping.iter().filter(|entry| u16::from(entry.0) == scheme))
            .flat_map(|entry| entry.1)
            .any(|&algorithm| signer.verify_signature(algorithm, &message, &signature).is_ok());
        is_valid.then_some(()).ok_or_else(|| io::Error::other("the proof's signature is invalid"))
    }
}
