//! Checksummed on-disk log of saved pictures.
