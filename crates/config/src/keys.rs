//! Key files: the 32-byte ed25519 seed as one line of hexadecimal, readable by its owner only.

use std::io;
use std::path::Path;

use hex::FromHex;
use leasehold_protocol::SigningKey;

use crate::{PRIVATE_FILE_MODE, write_durable_file};

pub fn generate_signing_key() -> SigningKey {
    SigningKey::from_seed(rand::random())
}

pub fn save_signing_key(path: &Path, key: &SigningKey) -> io::Result<()> {
    write_durable_file(
        path,
        format!("{}\n", hex::encode(key.to_seed())).as_bytes(),
        PRIVATE_FILE_MODE,
    )
}

pub fn load_signing_key(path: &Path) -> io::Result<SigningKey> {
    let text = leasehold_net::read_private_file(path)?;
    let digits = text.trim();
    // The decoder's error would quote a character of the secret.
    FromHex::from_hex(digits).map(SigningKey::from_seed).map_err(|_| {
        let message = format!("{}: expected a key of 64 hexadecimal digits", path.display());
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}
