//! Accepts connections, and applies TLS and the limits on connections and requests.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use axum::Router;
use hyper::{
    Request,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, Semaphore},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::error::ApiError;

const MAX_CONNECTIONS: usize = 8192;
/// The descriptors that connections leave for the archive, the links and the feeds.
const RESERVED_DESCRIPTOR_COUNT: u64 = 256;
/// Limits the request line and headers, and the response bytes that wait in user space.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// Limits the TLS handshake, the request headers, and the idle time between requests.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The content type of the first record of a TLS connection (RFC 8446, section 5.1).
const TLS_HANDSHAKE_RECORD: u8 = 22;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The connection of a request, as an extension of it.
#[derive(Clone)]
pub struct Connection {
    /// Ends the connection, also in the middle of an answer.
    pub closing: Arc<Notify>,
    demotion: Arc<Notify>,
    low_priority_runtime: Handle,
}

impl Connection {
    /// Moves this connection to the threads of low priority, with its request and all later ones.
    pub async fn lower_priority(&self) {
        self.demotion.notify_one();
        tokio::task::yield_now().await;
    }
}

pub async fn accept_connections(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    tls_proxy: Option<IpAddr>,
    router: Router,
    low_priority_runtime: Handle,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let socket = match listener.accept().await {
            Ok((socket, peer)) if is_peer_allowed(peer.ip(), tls_proxy) => socket,
            Ok((_, peer)) => {
                tracing::debug!(%peer, "closed an API connection that bypasses api.tls_proxy");
                continue;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // A connection over the limit is closed at once.
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        if (MAX_CONNECTIONS - permits.available_permits()) as u64 > count_available_descriptors() {
            continue;
        }
        let (tls, router) = (tls.clone(), router.clone());
        let low_priority_runtime = low_priority_runtime.clone();
        let connection =
            Connection { closing: Arc::default(), demotion: Arc::default(), low_priority_runtime };
        tokio::spawn(async move {
            if let Err(error) = serve_socket(socket, connection, tls, router).await {
                tracing::debug!(%error, "an API connection failed");
            }
            drop(permit);
        });
    }
}

/// The limit of a running process can be changed, so it is read each time.
fn count_available_descriptors() -> u64 {
    let (descriptor_limit, _) = getrlimit(RLIMIT_NOFILE).expect("the resource is valid");
    descriptor_limit - RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 8 * 7)
}

/// A dual-stack listener sees an IPv4 peer under an IPv4-mapped address.
fn is_peer_allowed(peer: IpAddr, tls_proxy: Option<IpAddr>) -> bool {
    let peer = peer.to_canonical();
    peer.is_loopback() || tls_proxy.is_none_or(|proxy| proxy.to_canonical() == peer)
}

async fn serve_socket(
    socket: TcpStream,
    connection: Connection,
    tls: Option<TlsAcceptor>,
    router: Router,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    limit_send_backlog(&socket)?;
    let Some(tls) = tls else { return serve_http(socket, connection, router).await };
    let mut first_byte = [0];
    timeout(REQUEST_TIMEOUT, socket.peek(&mut first_byte)).await??;
    if first_byte != [TLS_HANDSHAKE_RECORD] {
        let refuse =
            async || ApiError::from_bad_request("this node serves only HTTPS; use https://");
        return serve_http(socket, connection, Router::new().fallback(refuse)).await;
    }
    serve_http(timeout(REQUEST_TIMEOUT, tls.accept(socket)).await??, connection, router).await
}

/// Makes a slow client skip pictures instead of queueing them, and disconnects a stalled one.
#[cfg(target_os = "linux")]
fn limit_send_backlog(socket: &TcpStream) -> io::Result<()> {
    const MAX_UNSENT_BYTES: u32 = 128 << 10;
    const SEND_TIMEOUT: Duration = Duration::from_secs(60);
    let socket = socket2::SockRef::from(socket);
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_user_timeout(Some(SEND_TIMEOUT))
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: Connection,
    router: Router,
) -> io::Result<()> {
    let Connection { closing, demotion, low_priority_runtime } = connection.clone();
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(connection.clone());
        router.call(request)
    });
    let serve = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    let mut serve = Box::pin(async move {
        tokio::select! {
            biased;
            () = closing.notified() => Ok(()),
            result = serve => result,
        }
    });
    let result = tokio::select! {
        biased;
        () = demotion.notified() => low_priority_runtime.spawn(serve).await?,
        result = &mut serve => result,
    };
    result.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_proxy_and_loopback_may_connect_behind_a_proxy() {
        let peers = ["192.0.2.9", "::ffff:192.0.2.9", "127.0.0.1", "192.0.2.8"];
        let check_peers = |proxy| peers.map(|peer| is_peer_allowed(peer.parse().unwrap(), proxy));
        assert_eq!(check_peers("192.0.2.9".parse().ok()), [true, true, true, false]);
        assert_eq!(check_peers(None), [true; 4]);
    }
}
