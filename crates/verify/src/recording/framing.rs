//! Append-only files of checksummed frames.
//!
//! A file is one version byte, then frames: a length, a CRC-32 (both `u32`, little-endian) and the
//! payload. A file may end within a frame, because its writer may be killed.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
};

/// The version of every file in a run directory.
pub const FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 8;

pub fn make_invalid_data_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}

pub fn check_version(version: u8) -> io::Result<()> {
    if version == FORMAT_VERSION {
        return Ok(());
    }
    Err(make_invalid_data_error(format!(
        "the recording has format version {version}, but this program reads {FORMAT_VERSION}"
    )))
}

/// Creates `directory/<name>.<n>.log` with the smallest unused `n`.
pub fn create_file(directory: &Path, name: &str) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    let mut sequence = 0u32;
    loop {
        match File::create_new(directory.join(format!("{name}.{sequence}.log"))) {
            Ok(mut file) => return file.write_all(&[FORMAT_VERSION]).map(|()| file),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => sequence += 1,
            Err(error) => return Err(error),
        }
    }
}

/// Returns the sorted paths of the files that `create_file` made in `directory`.
pub fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    if !directory.exists() {
        return Ok(Vec::new());
    }
    let mut paths =
        fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    paths.sort();
    Ok(paths)
}

pub fn append_frame(buffer: &mut Vec<u8>, payload: &[u8]) {
    buffer.extend((payload.len() as u32).to_le_bytes());
    buffer.extend(crc32fast::hash(payload).to_le_bytes());
    buffer.extend(payload);
}

pub struct FrameReader {
    path: PathBuf,
    reader: BufReader<File>,
    offset: u64,
    payload: Vec<u8>,
}

impl FrameReader {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let mut version = [0];
        if reader.read(&mut version)? == 1 {
            check_version(version[0])?;
        }
        Ok(Self { path: path.to_owned(), reader, offset: 1, payload: Vec::new() })
    }

    /// Returns the offset of the next frame.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    pub fn seek(&mut self, offset: u64) -> io::Result<()> {
        self.offset = self.reader.seek(SeekFrom::Start(offset))?;
        Ok(())
    }

    /// Returns `None` at the end of the file, and at a truncated last frame.
    pub fn read_frame(&mut self) -> io::Result<Option<&[u8]>> {
        let mut header = [[0; 4]; 2];
        match self.reader.read_exact(header.as_flattened_mut()) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        let [length, checksum] = header.map(u32::from_le_bytes);
        self.payload.clear();
        self.reader.by_ref().take(length.into()).read_to_end(&mut self.payload)?;
        // Power loss can leave a tail of zeros, and no writer appends an empty frame.
        if length == 0 || self.payload.len() < length as usize {
            return Ok(None);
        }
        if crc32fast::hash(&self.payload) != checksum {
            let (path, offset) = (self.path.display(), self.offset);
            return Err(make_invalid_data_error(format!("{path}: bad checksum at byte {offset}")));
        }
        self.offset += (HEADER_BYTES + self.payload.len()) as u64;
        Ok(Some(&self.payload))
    }
}
