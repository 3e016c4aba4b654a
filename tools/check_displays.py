"""Checks what a TAK server, a chart plotter and GDAL get of a marked track and a distress beacon.

Usage: check_displays.py BINARY TAKY_DIRECTORY. The directory holds the programs taky and takyctl of
`pip install taky`. It needs openssl and ogrinfo. All traffic stays on loopback.
"""

import argparse
import json
import socket
import ssl
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

import pyais
import pynmea2
from check_formats import API_PORT, DISPLAY, FEED_PORT, NETWORK, get_host, get_url
from deployment import HANG_TIMEOUT_S, Deployment, Json, Vessel, build_track_items, encode_cat062

ROOT, RADAR = 1, 2
TAK_PORT, BEACON_MMSI = 8089, 970_010_808
NAME, NOTE = '=<b>"Måløy",&*', "\t=1+1"
TRAWLER, BEACON = Vessel(63.01, 7.02, 3, 0), Vessel(63.05, 7.1)


def start_fleet(deployment: Deployment) -> Json:
    """Returns the track of the trawler, which it marks."""
    feed = {"format": "cat062", "input": f"udp://{get_host(RADAR)}:{FEED_PORT}"}
    receiver = {"ais_input": f"udp://{get_host(ROOT)}:{FEED_PORT}"}
    rows: list[Json] = [
        {"id": ROOT, "role": "root", "api_write_token_file": "write.token"} | receiver,
        {"id": RADAR, "role": "radar", "range_km": 30, "scan_period_s": 2} | feed,
    ]
    for row in rows:
        row |= {"lat": 63, "lon": 7, "api_listen": f"{get_host(row['id'])}:{API_PORT}"}
    deployment.run_command("keygen write.token")
    deployment.create_fleet(rows, f"--subnet {get_host(0)}/24 --multicast-group 239.{NETWORK}.1")
    for row in rows:
        deployment.start_command("{role} --config {role}-{id}.toml".format(**row))
    sender = deployment.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    fix: Json = {"type": 1, "mmsi": BEACON_MMSI, "status": 14}
    fix |= {"lat": BEACON.lat_deg, "lon": BEACON.lon_deg}

    def send_scan(now: float) -> None:
        record = encode_cat062([build_track_items(1, TRAWLER, now)])
        sender.sendto(record, (get_host(RADAR), FEED_PORT))
        sentence = pyais.encode_dict(fix, sentence_type="VDM")[0]
        sender.sendto(f"{sentence}\r\n".encode(), (get_host(ROOT), FEED_PORT))

    deployment.start_feeder(send_scan)
    picture = deployment.wait_for_picture(
        get_url(ROOT),
        "both targets are in a global picture",
        lambda picture: picture["scope"] == "global" and len(picture["tracks"]) == 2,
    )
    [track] = TRAWLER.find_tracks(picture, 50)
    fields = ["--name", NAME, "--class", "hostile", "--note", NOTE]
    command = ["mark", track["id"], get_url(ROOT), "--token-file", "write.token", *fields]
    subprocess.check_call([deployment.binary, *command], cwd=deployment.directory)
    return track


def start_taky(deployment: Deployment, programs: Path) -> None:
    """Also writes the PEM files of two clients, by the command of the manual."""
    host = get_host(DISPLAY)
    for command in [
        f"{programs}/takyctl setup --host takserver --bind-ip {host} --public-ip {host} taky",
        *(f"cd taky && {programs}/takyctl build_client {name}" for name in ["sender", "viewer"]),
        *(
            f"unzip -p taky/{name}.zip '*{name}*.p12' > {name}.p12 && openssl pkcs12 -legacy "
            f"-nodes -in {name}.p12 -out {name}.pem -passin pass:atakatak"
            for name in ["sender", "viewer"]
        ),
    ]:
        subprocess.check_call(command, shell=True, cwd=deployment.directory)
    command_line = [f"{programs}/taky", "-l", "error", "-c", "taky.conf"]
    server = subprocess.Popen(command_line, cwd=deployment.directory / "taky")
    deployment.enter_context(server)
    deployment.callback(server.kill)


def receive_events(directory: Path) -> Iterator[ElementTree.Element]:
    context = ssl.create_default_context(cafile=directory / "taky/ssl/ca.crt")
    context.load_cert_chain(directory / "viewer.pem")
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while (connection := socket.socket()).connect_ex((get_host(DISPLAY), TAK_PORT)):
        connection.close()
        assert time.monotonic() < deadline, "taky does not listen"
        time.sleep(0.2)
    connection.settimeout(HANG_TIMEOUT_S)
    with context.wrap_socket(connection, server_hostname="takserver") as stream:
        pending = b""
        while time.monotonic() < deadline and (chunk := stream.recv(65_536)):
            *documents, pending = (pending + chunk).split(b"</event>")
            yield from (ElementTree.fromstring(text.strip() + b"</event>") for text in documents)


def check_tak_server(deployment: Deployment) -> None:
    options = f"--format cot --to tls://{get_host(DISPLAY)}:{TAK_PORT} --to-server-name takserver"
    command = f"publish {get_url(ROOT)} {options} --to-ca-file taky/ssl/ca.crt"
    deployment.start_command(f"{command} --to-certificate-file sender.pem --to-key-file sender.pem")
    expected = {("a-h-S", NAME), ("b-a-o-tbl", f"{BEACON_MMSI}-Alert")}
    for event in receive_events(deployment.directory):
        expected -= {(event.get("type"), it.get("callsign")) for it in event.iter("contact")}
        if not expected:
            break
    assert not expected, expected
    print("ok: a client of taky gets the name, the affiliation and the emergency over mutual TLS")
    for arguments in [f"{command} --count 3", command.replace("takserver", "other") + " --count 1"]:
        result = subprocess.run([deployment.binary, *arguments.split()], cwd=deployment.directory)
        assert result.returncode != 0, arguments
    print("ok: publish fails without a client certificate, and on another server name")


def receive_sentences(deployment: Deployment, output_format: str) -> list[str]:
    with socket.socket(type=socket.SOCK_DGRAM) as plotter:
        plotter.bind((get_host(DISPLAY), 0))
        target = "udp://{}:{}".format(*plotter.getsockname())
        options = f"--format {output_format} --to {target} --count 1"
        deployment.run_command(f"publish {get_url(ROOT)} {options}")
        plotter.settimeout(HANG_TIMEOUT_S)
        return (plotter.recv(65_536) + plotter.recv(65_536)).decode().splitlines()


def check_plotters(deployment: Deployment) -> None:
    def is_near(lat: float, lon: float) -> bool:
        picture = {"cycle": time.time(), "tracks": [{"lat": lat, "lon": lon}]}
        return bool(TRAWLER.find_tracks(picture, 100))

    label = "HOST =<B>?M?L?Y??&?"
    targets = [pynmea2.parse(line, check=True) for line in receive_sentences(deployment, "tll")]
    assert [it.target_name for it in targets if is_near(it.latitude, it.longitude)] == [label]
    lines = [line.encode() for line in receive_sentences(deployment, "ais")]
    messages = [message.decode().asdict() for message in pyais.IterMessages(lines)]
    names = {it["mmsi"]: it["shipname"] for it in messages if it["msg_type"] == 5}
    fixes: list[Json] = [message for message in messages if message["msg_type"] == 1]
    assert [(names[it["mmsi"]], it["course"]) for it in fixes if is_near(it["lat"], it["lon"])] == [
        (label, 90.0)
    ]
    assert [it["status"] for it in fixes if it["mmsi"] == BEACON_MMSI] == [14]
    print("ok: pynmea2 reads TLL, and pyais reads AIS")


def check_gdal(deployment: Deployment, track: Json) -> None:
    for name, selection in [
        ("all.geojson", ""),
        ("one.geojson", f"--id {track['id']}"),
        ("all.csv", ""),
    ]:
        deployment.run_command(f"export {get_url(ROOT)} --out {name} {selection}")
        path = deployment.directory / name
        summary = subprocess.check_output(["ogrinfo", "-so", "-al", path], text=True)
        assert "time: DateTime" in summary, summary
        text = subprocess.check_output(["ogr2ogr", "-f", "GeoJSON", "/vsistdout/", path])
        rows = [feature["properties"] for feature in json.loads(text)["features"]]
        prefix = "'" if name.endswith("csv") else ""
        marks = {(row["mark_name"], row["classification"]) for row in rows if row.get("mark_name")}
        assert marks == {(prefix + NAME, "hostile")}, marks
        alarms = {(row["mmsi"], row["alarms"]) for row in rows if row.get("alarms")}
        assert alarms == (set() if selection else {(str(BEACON_MMSI), "distress")}), alarms
    print("ok: GDAL reads dates, identities, marks and alarms as columns")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("taky_directory", type=Path)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Deployment(arguments.binary, Path(directory)) as deployment,
    ):
        start_taky(deployment, arguments.taky_directory.resolve())
        track = start_fleet(deployment)
        check_tak_server(deployment)
        check_plotters(deployment)
        check_gdal(deployment, track)


if __name__ == "__main__":
    main()
