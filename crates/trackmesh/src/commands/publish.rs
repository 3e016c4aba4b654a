//! `trackmesh publish`.

use std::{
    net::Ipv4Addr,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use trackmesh_client::Client;
use trackmesh_formats::{
    asterix::{DataSource, PictureEncoder},
    cot::{EventEncoder, UidPrefix},
    plotter::{PlotterEncoder, PlotterFormat},
};
use trackmesh_runtime::{
    clock,
    endpoint::Endpoint,
    log_limit::LogLimit,
    sender::{MessageSender, MulticastOptions},
    tls_client::TlsClient,
};
use trackmesh_types::{BoundingBox, NodeId, Picture};

use super::{connection::ConnectionArguments, outcome::Outcome};

/// After this long without a picture, a CAT062 display is told that the service is down.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(3);

/// A display gets every picture only if each is delivered within its cycle.
const MAX_DELIVERY_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The format that the display takes
    #[arg(long, ignore_case = true)]
    format: Format,
    /// udp://HOST:PORT (unicast, broadcast or multicast), or tcp://HOST:PORT or tls://HOST:PORT of a server
    #[arg(long, value_name = "URL", value_parser = parse_destination)]
    to: Destination,
    /// Only the tracks of this area, in degrees
    #[arg(long, value_name = "W,S,E,N", allow_hyphen_values = true)]
    bbox: Option<BoundingBox>,
    /// Leaves out the track of this unit, which a display on board would take for another ship
    #[arg(long, value_name = "ID")]
    own_unit: Option<u16>,
    /// The rate of the link to the display, such as 0.048
    /// [default: UDP spreads each picture over half a second, and TCP paces itself]
    #[arg(long, value_parser = parse_rate_mbit_s)]
    rate_mbit_s: Option<f64>,
    /// The time to live of multicast datagrams
    #[arg(long, default_value_t = 1)]
    multicast_ttl: u8,
    /// This host's address on the interface that multicast datagrams leave by
    /// [default: that of the routing table]
    #[arg(long, value_name = "IP")]
    multicast_interface: Option<Ipv4Addr>,
    /// Exit after this many pictures, with an error if a send has failed
    #[arg(long)]
    count: Option<u64>,
    /// The system area code
    #[arg(long, default_value_t = 0, help_heading = "CAT062")]
    sac: u8,
    /// The system identification code of a global picture
    #[arg(long, default_value_t = 1, help_heading = "CAT062")]
    sic: u8,
    /// The system identification code of a partial picture [default: --sic plus 1]
    #[arg(long, help_heading = "CAT062")]
    partial_sic: Option<u8>,
    /// Each UID is PREFIX.ID [default: trackmesh.NETWORK, with the random ID of the network]
    #[arg(long, value_name = "PREFIX", help_heading = "Cursor on Target")]
    uid_prefix: Option<UidPrefix>,
    /// PEM certificates of the authority that has signed the certificate of the server
    #[arg(long, value_name = "FILE", help_heading = "TLS")]
    to_ca_file: Option<PathBuf>,
    /// The PEM certificate with which to log in to the server
    #[arg(long, value_name = "FILE", requires_all = ["to_key_file", "to_ca_file"], help_heading = "TLS")]
    to_certificate_file: Option<PathBuf>,
    /// Its unencrypted PEM key, which may be in the same file
    #[arg(long, value_name = "FILE", requires = "to_certificate_file", help_heading = "TLS")]
    to_key_file: Option<PathBuf>,
    /// The name in the certificate of the server [default: the HOST of --to]
    #[arg(long, value_name = "NAME", requires = "to_ca_file", help_heading = "TLS")]
    to_server_name: Option<String>,
}

#[derive(Clone)]
struct Destination {
    endpoint: Endpoint,
    /// `HOST:PORT`.
    server_name: String,
    /// Set for `tls://`.
    tls_host: Option<String>,
}

fn parse_destination(text: &str) -> Result<Destination, String> {
    let text = text.to_lowercase();
    let tls_address = text.strip_prefix("tls://");
    let endpoint = tls_address.map_or(text.clone(), |address| format!("tcp://{address}")).parse();
    let host = tls_address.and_then(|address| address.rsplit_once(':')).map(|(host, _)| host);
    Ok(Destination {
        endpoint: endpoint.map_err(|error| format!("{error:#}"))?,
        server_name: text.split_once("://").unwrap_or_default().1.to_owned(),
        tls_host: host.map(|host| host.trim_matches(['[', ']']).to_owned()),
    })
}

fn create_sender(arguments: &Arguments) -> anyhow::Result<MessageSender> {
    let Destination { endpoint, server_name, tls_host } = &arguments.to;
    let rate_bit_s = arguments.rate_mbit_s.map(|rate_mbit_s| rate_mbit_s * 1e6);
    let multicast =
        MulticastOptions { ttl: arguments.multicast_ttl, interface: arguments.multicast_interface };
    ensure!(
        multicast.interface.is_none() || endpoint.is_ipv4_multicast(),
        "--multicast-interface needs an IPv4 multicast group, but --to is {endpoint}"
    );
    let mut sender = MessageSender::new(*endpoint, rate_bit_s, multicast);
    sender.set_server_name(server_name.clone());
    let Some(host) = tls_host else {
        ensure!(
            arguments.to_ca_file.is_none(),
            "--to-ca-file needs tls://, but --to is {endpoint}"
        );
        return Ok(sender);
    };
    let ca_file = arguments.to_ca_file.as_ref().context("tls:// needs --to-ca-file")?;
    let identity = arguments.to_certificate_file.as_ref().zip(arguments.to_key_file.as_ref());
    let server_name = arguments.to_server_name.as_ref().unwrap_or(host);
    sender.set_tls_client(TlsClient::new(server_name, ca_file, identity.map(Into::into))?);
    Ok(sender)
}

fn parse_rate_mbit_s(text: &str) -> Result<f64, &'static str> {
    let rate_mbit_s = text.parse().ok().filter(|rate: &f64| rate.is_finite() && *rate >= 0.001);
    rate_mbit_s.ok_or("expected a number of at least 0.001, with a decimal point")
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// ASTERIX CAT062 with CAT065
    Cat062,
    /// Cursor on Target, for TAK
    Cot,
    /// NMEA 0183 TLL, for a chart plotter that shows radar targets
    Tll,
    /// NMEA 0183 VDM, for a chart plotter that shows AIS
    Ais,
}

enum Encoder {
    Asterix(PictureEncoder),
    Cot(EventEncoder),
    Plotter(PlotterEncoder),
}

impl Encoder {
    fn new(arguments: &Arguments) -> anyhow::Result<Self> {
        match arguments.format {
            Format::Cot => return Ok(Self::Cot(EventEncoder::new(arguments.uid_prefix.clone()))),
            Format::Tll => return Ok(Self::Plotter(PlotterEncoder::new(PlotterFormat::Tll))),
            Format::Ais => return Ok(Self::Plotter(PlotterEncoder::new(PlotterFormat::Ais))),
            Format::Cat062 => {}
        }
        let partial_sic = arguments.partial_sic.unwrap_or(arguments.sic.wrapping_add(1));
        ensure!(partial_sic != arguments.sic, "--partial-sic equals --sic {partial_sic}");
        let to_source = |sic| DataSource { sac: arguments.sac, sic };
        Ok(Self::Asterix(PictureEncoder::new(to_source(arguments.sic), to_source(partial_sic))))
    }

    /// A display ends a dropped track, like any other that the picture lacks.
    fn encode_picture(&mut self, picture: &Picture, own_unit: Option<NodeId>) -> Vec<Vec<u8>> {
        let mut ids = picture.annotations.list_suppressed_ids();
        let own_tracks = picture
            .tracks
            .iter()
            .filter(|track| own_unit.is_some() && picture.find_unit(track) == own_unit);
        ids.extend(own_tracks.map(|track| track.id));
        let filtered = (!ids.is_empty()).then(|| picture.filter_tracks(|t| !ids.contains(&t.id)));
        let picture = filtered.as_ref().unwrap_or(picture);
        match self {
            Self::Asterix(encoder) => encoder.encode_picture(picture),
            Self::Cot(encoder) => encoder.encode_picture(picture),
            Self::Plotter(encoder) => encoder.encode_picture(picture),
        }
    }

    /// The other displays need no message, because their targets expire.
    fn encode_outage(&self) -> Vec<Vec<u8>> {
        let Self::Asterix(encoder) = self else { return Vec::new() };
        vec![encoder.encode_outage(clock::read_wall_clock())]
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let mut encoder = Encoder::new(&arguments)?;
    let mut sender = create_sender(&arguments)?;
    let client = Client::connect(arguments.connection.build_config(arguments.bbox)?)?;
    let (mut picture_count, mut failure_count) = (0, 0u64);
    let mut warning_limit = LogLimit::default();
    while arguments.count.is_none_or(|count| picture_count < count) {
        // The encoders compare whole pictures, so a slow display can skip to the newest one.
        let waiting = std::iter::from_fn(|| client.receive_update(Duration::ZERO)).last();
        let update = waiting.or_else(|| client.receive_update(OUTAGE_TIMEOUT));
        if update.is_some() {
            picture_count += 1;
        } else {
            let errors: Vec<_> = client.get_errors().into_iter().flatten().collect();
            print_diagnostic!("warning: no picture for {OUTAGE_TIMEOUT:?}: {}", errors.join("; "));
        }
        let start_time = Instant::now();
        let is_sent = sender.send_messages(|is_new_socket| {
            if is_new_socket && let Encoder::Asterix(encoder) = &mut encoder {
                encoder.reset_display();
            }
            match update {
                Some(update) => {
                    encoder.encode_picture(&update.picture, arguments.own_unit.map(NodeId))
                }
                None => encoder.encode_outage(),
            }
        });
        failure_count += u64::from(!is_sent);
        sender.wait_until_delivered();
        let delivery_time = start_time.elapsed();
        if is_sent
            && delivery_time > MAX_DELIVERY_TIME
            && warning_limit.admit_message(clock::read_monotonic_clock()).is_some()
        {
            print_diagnostic!(
                "warning: a picture took {delivery_time:.1?} to send to {}, so pictures are skipped; --bbox limits the tracks",
                arguments.to.endpoint
            );
        }
    }
    ensure!(
        failure_count == 0,
        "sending to {} failed {failure_count} times in {picture_count} pictures",
        arguments.to.endpoint
    );
    Ok(Outcome::Success)
}
