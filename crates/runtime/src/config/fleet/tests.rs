use trackmesh_types::{ClusteringPolicy, GeoPoint, NodeId};

use super::*;
use crate::feed::FeedConfig;

fn parse_config(text: &str) -> anyhow::Result<Config> {
    Config::parse(text, Path::new(""))
}

const FLEET: &str = include_str!("../../../../../examples/fleet.csv");

fn parse_fleet(text: &str) -> anyhow::Result<Fleet> {
    let settings = FleetSettings {
        subnet: Some("198.18.0.0/16".into()),
        rate_mbit_s: Some(10.0),
        multicast_group: None,
        has_unit_keys: false,
        authenticates_roots: false,
        backbone_rate_mbit_s: 1000.0,
    };
    Fleet::parse(text, &settings)
}

#[test]
fn a_fleet_has_one_configuration_for_each_row() {
    let files = parse_fleet(FLEET).unwrap().files;
    assert_eq!(files.len(), 6);
    let root = parse_config(&files["root-2.toml"]).unwrap();
    assert_eq!(root.replicas, [1, 2, 3].map(NodeId));
    assert!(root.radars.len() == 3 && root.radars.contains(&NodeId(18)));
    assert_eq!(root.get_position(), Some(GeoPoint { lat_deg: 63.05, lon_deg: 4.75 }));
    assert_eq!(root.backbone.unwrap().addresses[&NodeId(3)].to_string(), "192.0.2.3:7402");
    let radar = parse_config(&files["radar-18.toml"]).unwrap();
    let Some(FeedConfig::Ttm(feed)) = radar.feed else { panic!("{radar:?} has no TTM feed") };
    assert_eq!(feed.input.to_string(), "tcp://192.0.2.10:10110");
    assert_eq!((feed.sensor.range_km, feed.sensor.position), (22.2, None));
}

#[test]
fn a_fleet_as_a_spreadsheet_saves_it_gives_the_same_files() {
    let text = (FLEET.replace(',', ";").replace("63.", "63,").replace(";root;", "; ROOT ;"))
        .replace("id;role;name;lat", "Fleet of January\n\nID;Role;Name;Latitude")
        .replace('\n', "\r\n;;;\r\n");
    assert_eq!(parse_fleet(&text).unwrap(), parse_fleet(FLEET).unwrap());
}

#[test]
fn the_name_of_a_node_stays_a_comment() {
    let files = parse_fleet(&FLEET.replace("Buoy", "\"Buoy\nclustering = 'heed'\"")).unwrap().files;
    let config = parse_config(&files["radar-19.toml"]).unwrap();
    assert_eq!(config.clustering, ClusteringPolicy::default());
}

#[test]
fn each_fleet_error_names_its_line_and_cause() {
    let cases = [
        ("\n19,", "\n17,", "line 7: id 17 is also on line 5"),
        ("\n19,", "\n1.000,", "line 7: column `id` holds \"1.000\""),
        ("63.1,4.4", "63.1,", "line 5: a root or a fixed radar needs both"),
        ("63.1,4.4", ",", "line 5: a cat062 feed needs feed.navigation"),
        ("cat062,udp", "cat062,tcp", "line 5: a cat062 feed.input must be udp://"),
        ("tcp://", "", "line 6: \"192.0.2.10:10110\" is not udp://HOST:PORT"),
        ("22.2,2.5", "22.2,25", "line 6: feed.sensor.scan_period_s 25 is not in"),
        ("22.2,2.5", ",2.5", "line 6: missing field `range_km`"),
        ("192.0.2.3:7402", "", "backbone.addresses lacks replica 3"),
        ("192.0.2.3:", "192.0.2.2:", "line 4: backbone 192.0.2.2:7402 is also on line 3"),
        ("Headland", "\"Headland", "line 5: the quote that opens field 3 is not closed"),
        ("name,", "latitude,", "column `lat` 2 times"),
    ];
    for (old, new, expected) in cases {
        let message = format!("{:#}", parse_fleet(&FLEET.replace(old, new)).unwrap_err());
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
}

/// Adds `column` to the example, with `root_cell` in each root's row and `radar_cell` in the others.
fn add_column(text: &str, column: &str, root_cell: &str, radar_cell: &str) -> String {
    let extend_line = |(index, line): (usize, &str)| match index {
        0 => format!("{line},{column}\n"),
        _ if line.contains(",root,") => format!("{line},{root_cell}\n"),
        _ => format!("{line},{radar_cell}\n"),
    };
    text.lines().enumerate().map(extend_line).collect()
}

#[test]
fn a_column_sets_the_key_of_its_name() {
    let columns = [
        ("Stale limit (s)", "90.0", "90"),
        ("clustering", "HEED", "heed"),
        ("key_file", "2027", "Keys/A"),
        ("radio.port", "7500", "7500"),
        ("radio.rate_mbit_s", "", "\"2,5\""),
        ("backbone.listen", "[::]:7402", ""),
        ("backbone_rate_mbit_s", "50", ""),
        ("API coastline file", "Coast.json", ""),
        ("api.replica_urls", "", "['https://shore.example']"),
        ("radio", "model 7", "model 8"),
    ];
    let text = columns.iter().fold(FLEET.to_owned(), |text, (column, root_cell, radar_cell)| {
        add_column(&text, column, root_cell, radar_cell)
    });
    let fleet = parse_fleet(&text).unwrap();
    assert_eq!(fleet.warnings[0], "ignoring the unknown column \"radio\"");
    let [root, radar] =
        ["root-1.toml", "radar-17.toml"].map(|name| parse_config(&fleet.files[name]).unwrap());
    assert_eq!((root.get_stale_limit().as_secs(), root.clustering), (90, ClusteringPolicy::Heed));
    assert_eq!([&root.key_file, &radar.key_file], [Path::new("2027"), Path::new("Keys/A")]);
    assert_eq!(
        (root.radio.port, root.radio.rate_mbit_s, radar.radio.rate_mbit_s),
        (7500, 10.0, 2.5)
    );
    let backbone = root.backbone.unwrap();
    assert_eq!((backbone.listen, backbone.rate_mbit_s), ("[::]:7402".parse().ok(), 50.0));
    assert_eq!(root.api.coastline_file, Some("Coast.json".into()));
    assert_eq!(radar.api.replica_urls, ["https://shore.example"]);
}

#[test]
fn a_dotted_column_reaches_a_nested_table() {
    let text = "id,role,lat,lon,feed.format,feed.input,range_km,scan_period_s,\
                feed.sensor.errors.altitude_sigma_m\n1,root,63,4\n\
                2,radar,63,4,CAT062,udp://127.0.0.1:8600,40,2,75";
    let radar = parse_config(&parse_fleet(text).unwrap().files["radar-2.toml"]).unwrap();
    let Some(FeedConfig::Cat062(feed)) = radar.feed else { panic!("{radar:?} has no CAT062 feed") };
    assert_eq!(feed.sensor.errors.altitude_sigma_m, 75.0);
}

#[test]
fn each_error_in_a_key_column_names_its_line_and_key() {
    let cases = [
        ("api.tokenfiles", "a", "a", "line 2: unknown field `tokenfiles`"),
        ("radio.port", "high", "high", "expected u16 in `radio.port`"),
        ("radio.port", "7500", "", "line 5 against line 2: radio.port differs"),
        ("stale_limit_s", "\"1,200\"", "", "line 2: column `stale_limit_s` holds \"1,200\""),
        ("velocity_sigma_mps", "", "\"1,200\"", "the comma may separate thousands"),
        ("feed.sensor.range_km", "", "9", "more than one column for the key"),
        ("feed.input", "", "udp://127.0.0.1:1", "line 5: both `input` and `feed.input`"),
        ("api.url", "http://192.0.2.1", "", "line 2: api.url http://192.0.2.1 is plain HTTP"),
    ];
    for (column, root_cell, radar_cell, expected) in cases {
        let error = parse_fleet(&add_column(FLEET, column, root_cell, radar_cell)).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "expected {expected:?} in {error:#}");
    }
}

#[test]
fn every_node_gets_the_urls_of_the_roots_that_it_can_reach() {
    let cases: [(&str, &str, &str, &[&str]); 7] = [
        ("198.18.0.0/16", "", "", &[]),
        ("127.77.0.0/16", "", "127.0.0.1:7481", &["http://127.0.0.1:7481"]),
        ("198.18.0.0/16", "", "192.0.2.7:443", &["https://192.0.2.7:443"]),
        ("198.18.0.0/16", "", "0.0.0.0:7480", &["https://198.18.0.1:7480"]),
        ("198.18.0.0/16", "192.0.2.1:7402", "0.0.0.0:7480", &["https://192.0.2.1:7480"]),
        ("198.18.0.0/16", "", "0.0.0.0:7480,,192.0.2.9", &[]),
        ("198.18.0.0/16", "", "0.0.0.0:7480,https://a.example,192.0.2.9", &["https://a.example"]),
    ];
    for (subnet, backbone, api_cells, expected) in cases {
        let text = format!(
            "id,role,radio.subnet,lat,lon,backbone,format,input,api_token_file,api_listen,\
             api_url,api_tls_proxy\n1,root,{subnet},63,4,{backbone},,,api.token,{api_cells}\n\
             2,radar,{subnet},,,,native,127.0.0.1:7410"
        );
        for file in parse_fleet(&text).unwrap().files.values() {
            assert_eq!(parse_config(file).unwrap().api.replica_urls, expected, "{text}");
        }
    }
}

#[test]
fn a_row_with_a_unit_domain_is_a_unit_with_the_name_of_its_node() {
    let text = "id,role,name,lat,lon,format,input,Unit Domain,unit\n1,root,A,63,4,,,,\n\
                2,radar,042,,,native,127.0.0.1:7410,Air,\n3,radar,Cape,,,native,127.0.0.1:7410,,North";
    let files = parse_fleet(text).unwrap().files;
    let [drone, cape] =
        ["radar-2.toml", "radar-3.toml"].map(|name| parse_config(&files[name]).unwrap().unit);
    assert_eq!(
        drone.map(|unit| (unit.domain, unit.name)),
        Some((trackmesh_types::Domain::Air, "042".into()))
    );
    assert_eq!(cape, None);
}

#[test]
fn a_fleet_is_refused_with_the_cause_if_a_cell_may_mean_something_else() {
    let parse_radar = |columns: &str, cells: &str| {
        parse_fleet(&format!(
            "id;role;lat;lon;format;input;range_km;scan_period_s;{columns}\n1;root;63;4\n\
             12;radar;63;4;ttm;udp://127.0.0.1:1;40;2;{cells}\n13;radar;63;4;ttm;udp://127.0.0.1:1;40;2"
        ))
    };
    for (columns, cells, expected) in [
        ("spool_limit_mb", "1.000", "the point may separate thousands"),
        ("name", "KV Troms\u{fffd}", "it is not UTF-8"),
        ("feed.further_ids", "[13]", "line 3: id 13 of feed.further_ids is also on line 4"),
        ("radio.channel", "csma", "radio.channel differs"),
        ("radio.frame_overhead_us", "200", "radio.frame_overhead_us differs"),
        ("alignment.offset_m", "[1,500, 0]", "has 3 elements"),
        ("Lon (W);stale_limit_s", "4;1", "unknown columns [\"Lon (W)\"]"),
    ] {
        let message = format!("{:#}", parse_radar(columns, cells).unwrap_err());
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
    parse_radar("heading_deg;velocity_sigma_mps", "12.500;1.5").unwrap();
    parse_radar("feed.sensor.position_sender", "1").unwrap();
}
