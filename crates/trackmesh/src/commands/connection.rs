//! The arguments with which `watch`, `status`, `export` and `publish` reach nodes.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Context;
use serde::{Deserialize, de::DeserializeOwned};
use trackmesh_client::ClientConfig;
use trackmesh_runtime::keys;
use trackmesh_types::{BoundingBox, Role};

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// The base URLs of nodes, such as http://127.0.0.1:7480, or the directory of a running `up`
    #[arg(required = true, value_name = "NODE")]
    pub nodes: Vec<String>,
    /// A file that holds the API token
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// PEM certificates to trust for https URLs, instead of those of the system
    #[arg(long, value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
}

impl ConnectionArguments {
    pub fn build_config(&self, area: Option<BoundingBox>) -> anyhow::Result<ClientConfig> {
        let read_token = |path: &PathBuf| {
            let text = keys::read_text_file(path).map(|text| text.trim().to_owned());
            text.with_context(|| format!("cannot read the token file {}", path.display()))
        };
        let token = self.token_file.as_ref().map(read_token).transpose()?;
        let ca_file = self.ca_file.clone();
        let mut config = ClientConfig { base_urls: Vec::new(), area, token, ca_file };
        for node in &self.nodes {
            match Path::new(node) {
                directory if directory.is_dir() => add_run_directory(&mut config, directory)?,
                _ => config.base_urls.push(node.clone()),
            }
        }
        Ok(config)
    }
}

/// Adds the URLs of the roots of a run, and its credentials if it spans several hosts.
fn add_run_directory(config: &mut ClientConfig, directory: &Path) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct NodeList {
        nodes: Vec<NodeEntry>,
    }
    #[derive(Deserialize)]
    struct NodeEntry {
        role: Role,
        api: String,
    }
    #[derive(Deserialize)]
    struct Launch {
        api_token: Option<String>,
    }
    let list: NodeList = read_json(&directory.join("nodes.json"))?;
    if list.nodes.iter().any(|node| node.api.starts_with("https:")) {
        config.ca_file.get_or_insert(directory.join("ca.crt"));
        if config.token.is_none() {
            config.token = read_json::<Launch>(&directory.join("launch.json"))?.api_token;
        }
    }
    let roots = list.nodes.into_iter().filter(|node| node.role == Role::Root);
    config.base_urls.extend(roots.map(|node| node.api));
    Ok(())
}

fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}
