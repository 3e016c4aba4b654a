//! Key files: one or two lines of 64 hexadecimal digits. The first key seals, and both open.

use std::{
    fs::File,
    io::{Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, anyhow, bail};
use trackmesh_types::{KeyRing, NetworkKey};

const MAX_TEXT_FILE_BYTES: u64 = 1 << 20;

/// Writes a random key to a new file that only its owner can read.
pub fn create_key_file(path: &Path) -> anyhow::Result<()> {
    create_private_file(path, &format!("{}\n", hex::encode(generate_random_bytes()?)))
}

/// Writes `text` to a new file that only its owner can read.
pub(crate) fn create_private_file(path: &Path, text: &str) -> anyhow::Result<()> {
    let create = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    create().with_context(|| format!("cannot create key file {}", path.display()))
}

pub fn read_key_file(path: &Path) -> anyhow::Result<KeyRing> {
    let read = || parse_keys(&read_text_file(path)?);
    read().with_context(|| format!("cannot read key file {}", path.display()))
}

/// Returns 256 bits from the random number generator of the operating system.
pub fn generate_random_bytes() -> anyhow::Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).context("cannot read random bytes from the operating system")?;
    Ok(bytes)
}

/// Reads a UTF-8 file of at most 1 MiB, without its byte order mark.
pub fn read_text_file(path: &Path) -> anyhow::Result<String> {
    let mut text = String::new();
    if File::open(path)?.take(MAX_TEXT_FILE_BYTES).read_to_string(&mut text)? as u64
        == MAX_TEXT_FILE_BYTES
    {
        bail!("the file exceeds the limit of {MAX_TEXT_FILE_BYTES} bytes");
    }
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Errors name the line but never quote it, because they reach the log.
fn parse_keys(text: &str) -> anyhow::Result<KeyRing> {
    let mut keys = Vec::new();
    for (index, line) in text.lines().enumerate() {
        let digits = line.split('#').next().unwrap_or_default().trim();
        if !digits.is_empty() {
            let key = hex::FromHex::from_hex(digits)
                .map_err(|_| anyhow!("line {} is not 64 hexadecimal digits", index + 1))?;
            keys.push(NetworkKey(key));
        }
    }
    match keys.as_slice() {
        [primary] | [primary, _] => {
            Ok(KeyRing { primary: primary.clone(), secondary: keys.get(1).cloned() })
        }
        _ => bail!("the file has {} keys; expected 1 or 2", keys.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_created_key_is_readable_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("network.key");
        create_key_file(&path).unwrap();
        let keys = read_key_file(&path).unwrap();
        assert!(create_key_file(&path).is_err());
        assert_eq!(read_key_file(&path).unwrap(), keys);
    }

    #[test]
    fn the_first_of_two_keys_is_primary() {
        let text = format!("# new\r\n{} \r\n\r\n{} # old\r\n", "Ab".repeat(32), "01".repeat(32));
        let expected =
            KeyRing { primary: NetworkKey([0xab; 32]), secondary: Some(NetworkKey([1; 32])) };
        assert_eq!(parse_keys(&text).unwrap(), expected);
    }

    #[test]
    fn errors_name_the_cause_without_the_key() {
        let get_message = |text: &str| parse_keys(text).unwrap_err().to_string();
        assert_eq!(get_message("\nabcd\n"), "line 2 is not 64 hexadecimal digits");
        assert_eq!(get_message(""), "the file has 0 keys; expected 1 or 2");
    }
}
