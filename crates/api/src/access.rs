//! Decides which requests and which web pages may use the API.
//!
//! With a token, the token alone decides. Without one, the server is on loopback, and it refuses
//! other host names and origins, so that no web page from elsewhere can read the picture.
//! Every request that changes something needs the write token, also on loopback.

use std::{net::IpAddr, sync::Arc};

use axum::{
    extract::{Request, State},
    http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use subtle::ConstantTimeEq;
use trackmesh_types::{Author, AuthorKind, WRITE_TOKEN_ACCOUNT};

use crate::{ApiConfig, error::ApiError, hub::Hub, message::CHECKSUM_HEADER};

pub async fn check_access(
    State(hub): State<Arc<Hub>>,
    mut request: Request,
    next: Next,
) -> Response {
    let origin = request.headers().get(header::ORIGIN).cloned();
    if hub.config.token.is_none() && !is_from_loopback(request.headers()) {
        let message = "without a token, the Host and Origin headers must name a loopback address";
        return ApiError::new(StatusCode::FORBIDDEN, message).into_response();
    }
    let mut response = if request.method() == Method::OPTIONS {
        let headers = [
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, change-id"),
            (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, PATCH, PUT, POST, DELETE"),
            (header::ACCESS_CONTROL_MAX_AGE, "7200"),
        ];
        (StatusCode::NO_CONTENT, headers).into_response()
    } else if !request.method().is_safe() && !takes_change(&hub, request.uri().path()) {
        ApiError::from_not_found("nothing was changed: only a root replica takes this change")
            .into_response()
    } else if let Err(error) = check_token(&hub.config, &request) {
        error.into_response()
    } else {
        if !request.method().is_safe() {
            request.extensions_mut().insert(Author::new(AuthorKind::User, WRITE_TOKEN_ACCOUNT));
        }
        next.run(request).await
    };
    let headers = response.headers_mut();
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    if let Some(origin) = origin {
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(
            header::ACCESS_CONTROL_EXPOSE_HEADERS,
            HeaderValue::from_static(CHECKSUM_HEADER),
        );
    }
    response
}

fn takes_change(hub: &Hub, path: &str) -> bool {
    let is_of_crew = ["/v1/marks/", "/v1/outbox/"].iter().any(|prefix| path.starts_with(prefix));
    hub.history.is_some() || is_of_crew && hub.outbox.is_some()
}

fn check_token(config: &ApiConfig, request: &Request) -> Result<(), ApiError> {
    let is_sent = |token: &Option<String>| {
        token.as_ref().is_some_and(|token| has_token(request.headers(), token))
    };
    let is_read = request.method().is_safe();
    if is_sent(&config.write_token)
        || (is_read && (config.token.is_none() || is_sent(&config.token)))
    {
        return Ok(());
    }
    if !is_read && config.write_token.is_none() {
        let message = "this node takes no changes, because it has no api.write_token_file";
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    let name = if is_read { "token" } else { "write token" };
    let message = format!("the header `Authorization: Bearer <{name}>` is missing or wrong");
    Err(ApiError::new(StatusCode::UNAUTHORIZED, message))
}

fn has_token(headers: &HeaderMap, expected: &str) -> bool {
    let credentials = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    credentials.and_then(|text| text.split_once(' ')).is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case("bearer") && token.as_bytes().ct_eq(expected.as_bytes()).into()
    })
}

fn is_from_loopback(headers: &HeaderMap) -> bool {
    [header::HOST, header::ORIGIN].iter().filter_map(|name| headers.get(name)).all(|value| {
        let uri = Uri::try_from(value.as_bytes()).ok();
        uri.as_ref().and_then(Uri::host).is_some_and(|host| {
            host.eq_ignore_ascii_case("localhost")
                || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        })
    })
}
