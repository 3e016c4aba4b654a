use std::path::Path;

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
    let epoch_file = directory.path().join("root.epoch");
    let expected = Config { epoch_file, ..Config::parse(ROOT, directory.path()).unwrap() };
    assert_eq!(Config::load(&path, Role::Root).unwrap(), expected);
    assert!(Config::load(&path, Role::Radar).is_err());
}

#[test]
fn only_a_radar_takes_an_alignment_within_its_limits() {
    let parse = |text: &str, table: &str| parse_config(&format!("{text}[alignment]\n{table}"));
    let alignment = parse(RADAR, "heading_deg = -10").unwrap().get_alignment();
    assert_eq!(alignment, Some(Alignment { heading_deg: -10.0, offset_m: [0.0; 2] }));
    assert_eq!(parse(RADAR, "").unwrap().get_alignment(), Some(Alignment::default()));
    assert_eq!(parse_config(RADAR).unwrap().get_alignment(), None);
    for (text, table) in [(ROOT, ""), (RADAR, "heading_deg = nan"), (RADAR, "offset_m = [0, 1e6]")]
    {
        assert!(format!("{:#}", parse(text, table).unwrap_err()).contains("alignment"), "{table}");
    }
}

fn add_receivers(text: &str, inputs: &[&str]) -> String {
    let format_table = |input| format!("[[transponders]]\nformat = 'AIS'\ninput = '{input}'\n");
    text.to_owned() + &inputs.iter().map(format_table).collect::<String>()
}

#[test]
fn a_radar_and_a_root_take_transponder_inputs() {
    for text in [RADAR, ROOT] {
        let text = add_receivers(text, &["udp://127.0.0.1:10110", "tcp://192.0.2.9:30003"]);
        assert_eq!(parse_config(&text).unwrap().transponders.len(), 2);
    }
}

#[test]
fn a_keyword_may_have_any_letter_case() {
    let text = format!("clustering = 'Balanced'{}", RADAR.replace("native", "NATIVE"));
    assert_eq!(parse_config(&text).unwrap(), parse_config(RADAR).unwrap());
}

#[test]
fn each_error_names_its_key() {
    let cases = [
        (RADAR.replace("rate_mbit_s", "rate"), "unknown field `rate`"),
        (RADAR.replace("listen", "port"), "unknown field `port`"),
        (RADAR.replace("id = ", "id =\u{a0}"), "the line has a no-break space"),
        (format!("{RADAR}[api]\ntls_proxy = '192.0.2.9'"), "api.tls_proxy needs api.token_file"),
        (format!("{RADAR}[api]\nreplica_urls = ['http://192.0.2.1']"), "Change it to https://"),
        (RADAR.replace("/16", "/24"), "node ID 273 is not a host number"),
        (RADAR.replace("= 10\n", "= nan\n"), "radio.rate_mbit_s NaN"),
        (format!("replicas = [1]\n{RADAR}"), "takes no replicas"),
        (format!("{RADAR}[api]\nlisten = \"0.0.0.0:80\""), "needs api.token_file"),
        (add_receivers(RADAR, &["udp://0.0.0.0:7410"]), "transponders[0].input udp://0.0.0.0:7410"),
        (add_receivers(ROOT, &["tcp://192.0.2.9:1"; 2]), "transponders[1].input"),
        (add_receivers(ROOT, &["192.0.2.9:1"]), "is not udp://HOST:PORT"),
        (add_receivers(ROOT, &["tcp://192.0.2.300:1"]), "is not udp://HOST:PORT"),
        (add_receivers(ROOT, &["serial:///dev/ttyS0"]), "serial:///PATH?baud=RATE"),
        (add_receivers(ROOT, &["serial:///dev/ttyS0?baud=4801"]), "baud rate 4801 is not one of"),
        (
            add_receivers(
                ROOT,
                &["serial:///dev/ttyS0?baud=4800", "serial:///dev/ttyS0?baud=9600"],
            ),
            "repeats an earlier input",
        ),
        (
            add_receivers(ROOT, &["tcp://ais:1"]).replace("AIS", "cat021"),
            "must be udp:// for CAT021",
        ),
        (ROOT.replace("[1, 2, 3]", "[1, 2, 3, 4, 5, 6]"), "replicas has 6 IDs"),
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

#[test]
fn two_nodes_on_one_host_need_their_own_directory_and_api_port() {
    let check = |edits: &[(&str, &str)], directory: &str, api_port: u16| {
        let first = edits.iter().fold(ROOT.to_owned(), |text, (old, new)| text.replace(old, new));
        let second = first.replace("id = 2", "id = 3").replace("\"data\"", directory);
        let second = format!("{second}[api]\nlisten = '127.0.0.1:{api_port}'");
        let [first, second] = [first, second].map(|text| parse_config(&text).unwrap());
        first.check_host_resources(&second).err().map(|error| error.to_string())
    };
    assert_eq!(check(&[], "'data'", 7480), None);
    let same_host_edits =
        [("198.18.", "127.77."), ("192.0.2.3:7402", "192.0.2.2:7403"), ("192.0.2.", "127.0.0.")];
    for edit in same_host_edits {
        for directory in ["'data'", "'./data/'", "'/etc/../etc/trackmesh/data'"] {
            assert!(check(&[edit], directory, 7481).unwrap().contains("data_directory"));
        }
        assert!(check(&[edit], "'other'", 7480).unwrap().contains("port 7480 in api.listen"));
        assert_eq!(check(&[edit], "'other'", 7481), None);
    }
}

#[test]
fn two_nodes_on_one_host_share_only_multicast_and_tcp_inputs() {
    let check_inputs = |feed_port: &str, input: &str| {
        let first = add_receivers(&RADAR.replace("198.18.", "127.77."), &[input]);
        let second = first.replace("/var/lib", "/srv").replace("7410", feed_port);
        let second = parse_config(&format!("{second}[api]\nlisten = '127.0.0.1:7481'")).unwrap();
        parse_config(&first).unwrap().check_host_resources(&second).map_err(|e| e.to_string())
    };
    assert_eq!(check_inputs("7411", "udp://239.1.1.1:10110"), Ok(()));
    assert_eq!(check_inputs("7411", "tcp://127.0.0.1:10110"), Ok(()));
    assert!(check_inputs("7410", "tcp://127.0.0.1:10110").unwrap_err().contains("port 7410"));
    assert!(check_inputs("7411", "udp://127.0.0.1:10110").unwrap_err().contains("port 10110"));
}

#[test]
fn a_surplus_element_or_a_wrong_type_is_refused_with_its_line() {
    let sensor = "format = 'ttm'\ninput = 'udp://127.0.0.1:1'\n[feed.sensor]\nscan_period_s = 2\nrange_km = '40'";
    let ttm = format!("{}{sensor}", RADAR.split("format").next().unwrap());
    for (text, expected) in [
        (ROOT.replace("63, 4.5", "63,22, 4,60"), "position = [63,22, 4,60]"),
        (format!("{RADAR}[alignment]\noffset_m = [1,500, 0]"), "has 3 elements"),
        (ttm, "range_km = '40'"),
    ] {
        let message = format!("{:#}", parse_config(&text).unwrap_err());
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
}
