//! Serves the console: its files, its settings and its coastline.

use std::sync::Arc;

use axum::{
    Json,
    extract::State,
    http::{Uri, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;

use crate::{
    Tour,
    error::ApiError,
    hub::{Hub, run_job},
};

#[derive(Serialize)]
pub struct Settings {
    #[serde(flatten)]
    tour: Tour,
    has_coastline: bool,
}

pub async fn get_settings(State(hub): State<Arc<Hub>>) -> Result<Json<Settings>, ApiError> {
    let mut tour = Tour::default();
    if let Some(path) = hub.config.tour_file.clone() {
        let read = move || Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        tour = run_job(read).await.unwrap_or_default();
    }
    tour.replica_urls.extend_from_slice(&hub.config.replica_urls);
    Ok(Json(Settings { tour, has_coastline: hub.config.coastline_file.is_some() }))
}

pub async fn get_coastline(State(hub): State<Arc<Hub>>) -> Result<Response, ApiError> {
    let path = (hub.config.coastline_file.clone())
        .ok_or_else(|| ApiError::from_not_found("this node has no coastline file"))?;
    let bytes = hub.build_text_body(move || std::fs::read(path)).await?;
    Ok(([(header::CONTENT_TYPE, "application/geo+json")], bytes).into_response())
}

pub async fn get_asset(uri: Uri) -> Result<Response, ApiError> {
    Err(ApiError::from_not_found(format!("no resource has the path {}", uri.path())))
}
