//! Which radars a picture covers: the whole network, or one partition.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Cycle, NodeId};

/// Names the node that runs the root merge, and thereby the origin of labels and pictures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Saved on a majority of the root replicas.
    Global,
    /// Unsaved, from the partition that `root` has served from cycle `since`.
    Partial { root: NodeId, since: Cycle },
}

/// Writes `global`, or `ROOT-SINCE` for a partition.
impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Global => formatter.write_str("global"),
            Self::Partial { root, since } => write!(formatter, "{root}-{since}"),
        }
    }
}

impl FromStr for Scope {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_partition = || {
            let (root, since) = text.split_once('-')?;
            Some(Self::Partial {
                root: NodeId(root.parse().ok()?),
                since: Cycle(since.parse().ok()?),
            })
        };
        let scope = (text == "global").then_some(Self::Global).or_else(parse_partition);
        scope.ok_or_else(|| format!("{text:?} is neither global nor ROOT-SINCE"))
    }
}
