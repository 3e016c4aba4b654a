//! The arguments with which `watch`, `status` and `export` reach nodes.

use std::{fs, path::PathBuf};

use anyhow::Context;
use serde::Deserialize;
use trackmesh_client::ClientConfig;
use trackmesh_types::{BoundingBox, Role};

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// The base URLs of nodes, such as http://127.0.0.1:7480, or the directory of a running `up`
    #[arg(required = true, value_name = "NODE")]
    pub nodes: Vec<String>,
    /// A file that holds the API token
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// PEM certificates to trust for https URLs, instead of those of the system
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl ConnectionArguments {
    pub fn build_config(&self, area: Option<BoundingBox>) -> anyhow::Result<ClientConfig> {
        let read_token = |path: &PathBuf| {
            let text = fs::read_to_string(path);
            text.with_context(|| format!("cannot read the token file {}", path.display()))
        };
        let token = self.token_file.as_ref().map(read_token).transpose()?;
        let base_urls = self.nodes.iter().map(|node| resolve_urls(node));
        Ok(ClientConfig {
            base_urls: base_urls.collect::<anyhow::Result<Vec<_>>>()?.concat(),
            area,
            token: token.map(|token| token.trim().to_owned()),
            ca_file: self.ca_file.clone(),
        })
    }
}

/// Returns the URLs of the roots if `node` is a run directory, and otherwise `node` itself.
fn resolve_urls(node: &str) -> anyhow::Result<Vec<String>> {
    #[derive(Deserialize)]
    struct NodeList {
        nodes: Vec<NodeEntry>,
    }
    #[derive(Deserialize)]
    struct NodeEntry {
        role: Role,
        api: String,
    }
    let directory = PathBuf::from(node);
    if !directory.is_dir() {
        return Ok(vec![node.to_owned()]);
    }
    let path = directory.join("nodes.json");
    let read = || anyhow::Ok(serde_json::from_slice::<NodeList>(&fs::read(&path)?)?);
    let list = read().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(list.nodes.into_iter().filter(|node| node.role == Role::Root).map(|node| node.api).collect())
}
