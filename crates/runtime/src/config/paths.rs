//! Comparable forms of the paths in a configuration.

use std::path::{self, Path, PathBuf};

/// Resolves the symbolic links and the `..` in that part of `path` which exists.
pub fn resolve_path(path: &Path) -> PathBuf {
    let path = path::absolute(path).unwrap_or(path.to_owned());
    let resolve = |ancestor: &Path| {
        Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?))
    };
    path.ancestors().find_map(resolve).unwrap_or(path.clone())
}
