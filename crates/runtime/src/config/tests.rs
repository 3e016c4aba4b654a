use super::*;

const RADAR: &str = r#"
id = 273
key_file = "network.key"
data_directory = "/var/lib/trackmesh"
[radio]
subnet = "198.18.0.0/16"
rate_mbit_s = 10
[feed]
format = "native"
listen = "127.0.0.1:7410"
"#;

const ROOT: &str = r#"
id = 2
key_file = "network.key"
data_directory = "data"
replicas = [1, 2, 3]
position = [63, 4.5]
[radio]
subnet = "198.18.0.0/16"
rate_mbit_s = 10
[backbone]
rate_mbit_s = 1000
addresses = { 1 = "192.0.2.1:7402", 2 = "192.0.2.2:7402", 3 = "192.0.2.3:7402" }
"#;

fn parse_config(text: &str) -> anyhow::Result<Config> {
    Config::parse(text, Path::new("/etc/trackmesh"))
}

#[test]
fn a_radar_derives_its_address_and_resolves_its_paths() {
    let config = parse_config(RADAR).unwrap();
    assert_eq!(config.get_role(), Role::Radar);
    assert_eq!(config.key_file, Path::new("/etc/trackmesh/network.key"));
    assert_eq!(config.data_directory, Path::new("/var/lib/trackmesh"));
    assert_eq!(config.radio.get_node_address(config.id), Some(Ipv4Addr::new(198, 18, 1, 17)));
    assert_eq!(config.radio.get_broadcast_address(), Ipv4Addr::new(198, 18, 255, 255));
}

#[test]
fn a_file_with_a_byte_order_mark_and_crlf_gives_the_same_configuration() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("root.toml");
    std::fs::write(&path, format!("\u{feff}{}", ROOT.replace('\n', "\r\n"))).unwrap();
    let expected = Config::parse(ROOT, directory.path()).unwrap();
    assert_eq!(Config::load(&path, Role::Root).unwrap(), expected);
    assert!(Config::load(&path, Role::Radar).is_err());
}

#[test]
fn each_error_names_its_key() {
    let cases = [
        (RADAR.replace("rate_mbit_s", "rate"), "unknown field `rate`"),
        (RADAR.replace("listen", "port"), "unknown field `port`"),
        (RADAR.replace("/16", "/24"), "node ID 273 is not a host number"),
        (RADAR.replace("= 10\n", "= nan\n"), "radio.rate_mbit_s NaN"),
        (format!("replicas = [1]\n{RADAR}"), "takes no replicas"),
        (format!("{RADAR}[api]\nlisten = \"0.0.0.0:80\""), "needs api.token_file"),
        (ROOT.replace("[1, 2, 3]", "[1, 2]"), "replicas has 2 IDs"),
        (ROOT.replace("[1, 2, 3]", "[1, 2, 4]"), "backbone.addresses lacks replica 4"),
        (ROOT.replace("id = 2", "id = 9"), "replicas lacks id 9"),
        (ROOT.replace("[63,", "[163,"), "position is not"),
    ];
    for (text, expected) in cases {
        let message = format!("{:#}", parse_config(&text).unwrap_err());
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
}

#[test]
fn two_nodes_need_different_ids_and_the_same_radio_plan() {
    let check = |first: &str, second: &str| {
        let result = parse_config(first)?.check_compatibility(&parse_config(second)?);
        anyhow::Ok(result.err().map(|error| error.to_string()))
    };
    assert_eq!(check(RADAR, ROOT).unwrap(), None);
    assert_eq!(check(RADAR, RADAR).unwrap().unwrap(), "both have id 273");
    let other_subnet = ROOT.replace("198.18.", "198.19.");
    assert_eq!(check(RADAR, &other_subnet).unwrap().unwrap(), "radio.subnet differs");
}

const FLEET: &str = include_str!("../../../../examples/fleet.csv");

fn parse_fleet(text: &str) -> anyhow::Result<Fleet> {
    let settings = FleetSettings {
        subnet: "198.18.0.0/16".into(),
        rate_mbit_s: 10.0,
        multicast_group: None,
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
        ("tcp://", "", "line 6: \"192.0.2.10:10110\" is not udp://IP:PORT"),
        ("22.2,2.5", "22.2,25", "line 6: feed.sensor.scan_period_s 25 is not in"),
        ("22.2,2.5", ",2.5", "line 6: missing field `range_km`"),
        ("192.0.2.3:7402", "", "backbone.addresses lacks replica 3"),
        ("name,", "latitude,", "column `lat` 2 times"),
    ];
    for (old, new, expected) in cases {
        let message = format!("{:#}", parse_fleet(&FLEET.replace(old, new)).unwrap_err());
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
}
