//! Nodes that run from configuration files on real UDP, without a scenario or an emulator.

mod common;

use std::{
    fs,
    io::{self, BufRead, BufReader, Write},
    net::UdpSocket,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    path::Path,
    time::Duration,
};

use common::{Program, run_command, wait_until};
use nix::{
    fcntl::{FcntlArg, fcntl},
    libc::O_NONBLOCK,
    sys::{signal::Signal, stat::Mode},
    unistd::mkfifo,
};
use trackmesh_client::{Client, ClientConfig, NodeClient};
use trackmesh_formats::native_feed::encode_track_list;
use trackmesh_runtime::clock;
use trackmesh_types::{Covariance, Domain, GeoPoint, LocalTrack, Scope, TrackList};

const ROOT_ID: u16 = 1;
const RADAR_IDS: [u16; 2] = [2, 3];
const TARGET: GeoPoint = GeoPoint { lat_deg: 63.05, lon_deg: 4.1 };

/// The process ID keeps these loopback addresses apart from those of other test runs.
fn get_address(host_number: u16) -> String {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    format!("127.{high}.{low}.{host_number}")
}

fn write_config(directory: &Path, id: u16) {
    let (address, subnet) = (get_address(id), get_address(0));
    let role = match id {
        ROOT_ID => "replicas = [1]\nposition = [63, 4]".to_owned(),
        _ => format!("feed = {{ format = 'native', listen = '{address}:7410' }}"),
    };
    let group = get_address(1).replacen("127", "239", 1);
    let text = format!(
        "id = {id}\nkey_file = 'network.key'\ndata_directory = 'data-{id}'\n{role}\n\
         radio = {{ subnet = '{subnet}/24', multicast_group = '{group}', rate_mbit_s = 10 }}\n\
         api = {{ listen = '{address}:7480' }}"
    );
    fs::write(directory.join(format!("{id}.toml")), text).unwrap();
}

fn send_track_lists() {
    let time = clock::read_wall_clock();
    for id in RADAR_IDS {
        let track = LocalTrack {
            number: 100 * id,
            generation: 0,
            time,
            domain: Domain::Surface,
            position: TARGET,
            velocity_mps: [0.0; 2],
            altitude_m: None,
            position_covariance: Covariance { xx: 400.0, xy: 0.0, yy: 400.0 },
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 0.0,
        };
        let sensor_position = GeoPoint { lat_deg: 63.0 + 0.01 * f64::from(id), lon_deg: 4.0 };
        let list = TrackList {
            time,
            unobserved_numbers: Vec::new(),
            sensor_position,
            sensor_range_m: 12e3,
            profile: Default::default(),
            tracks: vec![track],
        };
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.send_to(&encode_track_list(&list, 1400)[0], (get_address(id), 7410)).unwrap();
    }
}

/// Feeds both radars until the root has saved a new picture in which their tracks are one.
fn wait_for_fused_track(client: &Client) {
    let start_cycle = clock::read_wall_clock().to_cycle();
    let position = wait_until("one fresh track has both sources", || {
        clock::sleep_until((clock::read_wall_clock().to_cycle() + 1).start_time());
        send_track_lists();
        let updates = std::iter::from_fn(|| client.receive_update(Duration::ZERO));
        let picture = updates.last()?.picture;
        let [track] = &picture.tracks[..] else { return None };
        let is_new = picture.scope == Scope::Global && picture.cycle > start_cycle;
        (is_new && !track.is_stale() && track.sources.len() == 2).then_some(track.position)
    });
    assert!(GeoPoint::from(position).to_ecef().distance_m(TARGET.to_ecef()) < 20.0);
}

#[test]
fn two_radars_give_one_track_through_a_change_of_key() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let get_exit_code = |arguments| Program::start(path, arguments).wait_for_exit_code();
    [1, 2, 3].into_iter().for_each(|id| write_config(path, id));
    assert_eq!(get_exit_code("validate 1.toml"), Some(2), "the key file is missing");
    for arguments in [
        "keygen network.key",
        "keygen new.key",
        "keygen third.key",
        "validate 1.toml 2.toml 3.toml",
        "root init --config 1.toml",
    ] {
        assert_eq!(get_exit_code(arguments), Some(0), "{arguments}");
    }
    fs::set_permissions(path.join("data-1/archive"), fs::Permissions::from_mode(0o755)).unwrap();
    let nodes = ["root --config 1.toml", "radar --config 2.toml", "radar --config 3.toml"]
        .map(|arguments| Program::start(path, arguments));
    let base_urls = vec![format!("http://{}:7480", get_address(ROOT_ID))];
    let config = ClientConfig { base_urls, ..ClientConfig::default() };
    let mut root = NodeClient::new(&config, Duration::from_secs(60)).unwrap();
    let client = Client::connect(config).unwrap();
    wait_for_fused_track(&client);
    assert_eq!(fs::metadata(path.join("data-1/archive")).unwrap().mode() & 0o007, 0);

    let mut list_key_ids = || -> Vec<u32> {
        root.fetch_status().unwrap().radars.iter().map(|radar| radar.health.key_id).collect()
    };
    let old_key_id = wait_until("a radar reports its key", || list_key_ids().pop());
    let [old, new] = ["network.key", "new.key"].map(|n| fs::read_to_string(path.join(n)).unwrap());
    for text in ["not a key".into(), format!("{old}{new}"), format!("{new}{old}")] {
        fs::write(path.join("network.key"), text).unwrap();
        nodes.iter().for_each(|node| node.send_signal(Signal::SIGHUP));
        wait_for_fused_track(&client);
    }
    wait_until("both radars report the new key", || {
        matches!(list_key_ids()[..], [a, b] if a == b && a != old_key_id).then_some(())
    });

    let status_arguments = format!("status http://{}:7480", get_address(ROOT_ID));
    let read_report = || run_command(path, &status_arguments).unwrap_or_else(|(_, report)| report);
    wait_until("status names all nodes, since they still accept the old key", || {
        read_report().contains("nodes with two keys: 1, 2, 3; with one key: none").then_some(())
    });
    assert!(!read_report().contains("different keys"));
    // Radar 3 returns to step 1, as if it had missed step 2, and then repeats step 2.
    for (text, expects_alarm) in [(format!("{old}{new}"), true), (format!("{new}{old}"), false)] {
        fs::write(path.join("network.key"), text).unwrap();
        nodes[2].send_signal(Signal::SIGHUP);
        wait_until("status names radar 3 only while it seals with the old key", || {
            (read_report().contains(&format!("3 ({old_key_id:08x})")) == expects_alarm)
                .then_some(())
        });
    }
    fs::write(path.join("network.key"), new).unwrap();
    for (index, expected) in [
        (1, "nodes with two keys: 1, 3; with one key: 2"),
        (0, "nodes with two keys: 3; with one key: 1, 2"),
    ] {
        nodes[index].send_signal(Signal::SIGHUP);
        wait_until("status names the nodes that still accept the old key", || {
            read_report().contains(expected).then_some(())
        });
    }
    nodes[2].send_signal(Signal::SIGHUP);
    wait_for_fused_track(&client);
    wait_until("the alarm ends", || {
        (!read_report().contains("unfinished key change")).then_some(())
    });

    // Radar 3 is out of reach, so only its last key tells that it has missed the next change.
    nodes[2].send_signal(Signal::SIGSTOP);
    fs::copy(path.join("third.key"), path.join("network.key")).unwrap();
    nodes[0].send_signal(Signal::SIGHUP);
    wait_until("status names both radars that have missed the change", || {
        let (_, report) = run_command(path, &status_arguments).err()?;
        let expected = ["hears node 2 under a key that it lacks", "silent radar 3 last used"];
        expected.iter().all(|text| report.contains(text)).then_some(())
    });
    nodes[2].send_signal(Signal::SIGCONT);
    for node in nodes {
        node.send_signal(Signal::SIGTERM);
        assert_eq!(node.wait_for_exit_code(), Some(0));
    }
}

#[test]
fn a_starting_radar_survives_sighup_and_reloads_its_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    write_config(path, 9);
    // Another multicast group separates this radar from the nodes of the other test.
    let config = fs::read_to_string(path.join("9.toml")).unwrap();
    fs::write(path.join("9.toml"), config.replace(".1', rate", ".9', rate")).unwrap();
    run_command(path, "keygen new.key").unwrap();
    let (key, key_path) = (fs::read(path.join("new.key")).unwrap(), path.join("network.key"));
    // A FIFO blocks the radar in its read of the key file until the writer closes it.
    let wait_for_reader = || {
        wait_until("the radar reads its key file", || {
            fs::File::options().write(true).custom_flags(O_NONBLOCK).open(&key_path).ok()
        })
    };
    mkfifo(&key_path, Mode::S_IRWXU).unwrap();
    let radar = Program::start(path, "radar --config 9.toml");
    let mut writer = wait_for_reader();
    writer.write_all(&key).unwrap();
    fs::remove_file(&key_path).unwrap();
    mkfifo(&key_path, Mode::S_IRWXU).unwrap();
    radar.send_signal(Signal::SIGHUP);
    drop(writer);
    wait_for_reader().write_all(&key).unwrap();
    radar.send_signal(Signal::SIGTERM);
    assert_eq!(radar.wait_for_exit_code(), Some(0));
}

#[test]
fn nodes_serve_pictures_while_their_standard_error_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, "keygen network.key").unwrap();
    for (id, role) in [(ROOT_ID, "root"), (RADAR_IDS[0], "radar")] {
        // Other ports separate this node from those of the other tests.
        write_config(path, id);
        let config = (fs::read_to_string(path.join(format!("{id}.toml"))).unwrap())
            .replace(":74", ":75")
            .replace("rate_mbit_s", "port = 7500, rate_mbit_s");
        fs::write(path.join("node.toml"), config).unwrap();
        if id == ROOT_ID {
            run_command(path, "root init --config node.toml").unwrap();
        }
        let (reader, mut writer) = io::pipe().unwrap();
        let capacity_bytes = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
        writer.write_all(&vec![b' '; capacity_bytes as usize]).unwrap();
        let arguments = format!("{role} --config node.toml");
        let node = Program::start_with_stderr(path, &arguments, writer.into());
        let base_urls = vec![format!("http://{}:7580", get_address(id))];
        let client =
            Client::connect(ClientConfig { base_urls, ..ClientConfig::default() }).unwrap();
        wait_until("the node serves a picture", || client.receive_update(Duration::ZERO));
        let mut lines = BufReader::new(reader).lines();
        assert!(lines.any(|line| line.unwrap().contains("started")));
        node.send_signal(Signal::SIGTERM);
        assert_eq!(node.wait_for_exit_code(), Some(0));
    }
}
