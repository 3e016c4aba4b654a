//! Serves the console: its files, its settings and its coastline.

use std::{collections::HashMap, sync::Arc};

use axum::{
    Extension, Json,
    extract::State,
    http::{Uri, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use trackmesh_types::{FeedFault, NodeId, UserRole};

use crate::{
    Tour, accounts::Account, encodings::Format, error::ApiError, hub::Hub, job::run_job,
    message::build_job_response,
};

/// The page connects to other nodes, and runs nothing from them.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; connect-src *; img-src 'self' data:";

/// The name and the content of each file. The content of a name with `.gz` is compressed.
#[cfg(console)]
static ASSETS: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/assets.rs"));
#[cfg(not(console))]
static ASSETS: &[(&str, &[u8])] = &[];

#[derive(Serialize)]
struct UserSettings {
    name: String,
    role: UserRole,
}

#[derive(Serialize)]
pub struct Settings {
    #[serde(flatten)]
    tour: Tour,
    has_coastline: bool,
    /// The sender of the request, if that is a named user.
    user: Option<UserSettings>,
    /// The ID of this node if it is a radar, whose pictures cross the radio.
    radar: Option<NodeId>,
    /// The description of each cause that a binary picture can name, by its code.
    feed_faults: HashMap<u8, String>,
}

pub async fn get_settings(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
) -> Result<Json<Settings>, ApiError> {
    let mut tour = Tour::default();
    if let Some(path) = hub.config.tour_file.clone() {
        let read = move || Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        tour = run_job(read).await.unwrap_or_default();
    }
    tour.replica_urls.extend_from_slice(&hub.config.replica_urls);
    let feed_faults =
        FeedFault::ALL.into_iter().map(|fault| (fault.to_code(), fault.to_string())).collect();
    Ok(Json(Settings {
        tour,
        user: (account.is_named_user())
            .then_some(UserSettings { name: account.author.name, role: account.role }),
        radar: hub.config.radar,
        has_coastline: hub.config.coastline_file.is_some(),
        feed_faults,
    }))
}

pub async fn get_coastline(State(hub): State<Arc<Hub>>) -> Result<Response, ApiError> {
    let path = (hub.config.coastline_file.clone())
        .ok_or_else(|| ApiError::from_not_found("this node has no coastline file"))?;
    build_job_response(&hub, Format::GeoJson, move || std::fs::read(path)).await
}

/// Returns what to tell the user if this binary was built without the console.
pub fn get_console_requirement() -> Option<&'static str> {
    ASSETS.is_empty().then_some(
        "This build has no console. Install Node.js 18 or newer with npm, run \
         `cargo clean --release -p trackmesh-api`, and build again.",
    )
}

/// The files hold no data of the network, so they need no token.
pub async fn get_asset(uri: Uri) -> Result<Response, ApiError> {
    let name = match uri.path() {
        "/" => "index.html",
        path => path.trim_start_matches('/'),
    };
    if let Some(requirement) = get_console_requirement().filter(|_| name == "index.html") {
        return Ok(requirement.into_response());
    }
    let &(file_name, bytes) = (ASSETS.iter().find(|asset| asset.0.trim_end_matches(".gz") == name))
        .ok_or_else(|| {
            ApiError::from_not_found(format!("no resource has the path {}", uri.path()))
        })?;
    let content_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css",
        Some("js") => "text/javascript",
        _ => "application/json",
    };
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        // A page whose own node has failed loads land tiles from the replicas.
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    ];
    let encoding = file_name.ends_with(".gz").then_some([(header::CONTENT_ENCODING, "gzip")]);
    Ok((headers, encoding, bytes).into_response())
}
