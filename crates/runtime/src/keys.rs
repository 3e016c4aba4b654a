//! Key files: one line of 64 hexadecimal digits.

use std::{fs::File, io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use anyhow::Context;

/// Writes a random key to a new file that only its owner can read.
pub fn create_key_file(path: &Path) -> anyhow::Result<()> {
    let key = generate_random_bytes()?;
    let create = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(key))?;
        file.sync_all()
    };
    create().with_context(|| format!("cannot create key file {}", path.display()))
}

/// Returns 256 bits from the random number generator of the operating system.
pub fn generate_random_bytes() -> anyhow::Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).context("cannot read random bytes from the operating system")?;
    Ok(bytes)
}
