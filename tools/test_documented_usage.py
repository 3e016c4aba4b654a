"""The example client and the commands of the manual are safe to copy."""

import os
import re
import subprocess
import sys
import tempfile
import threading
import tomllib
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
EXAMPLE_COMMAND = [sys.executable, str(ROOT_DIRECTORY / "examples/follow_picture.py")]
TIMEOUT_S = 30


class ExampleClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.requests: list[tuple[str, str | None]] = []
        self.was_redirected = threading.Event()
        test = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                test.requests.append((self.path, self.headers["Authorization"]))
                if self.path.endswith("/moved"):
                    test.was_redirected.set()
                self.send_response_only(307)
                self.send_header("Location", "/moved")
                self.end_headers()

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.url = f"http://127.0.0.1:{server.server_port}"
        self.environment = {"PATH": os.defpath, "TRACKMESH_TOKEN": "t", "http_proxy": self.url}

    def test_plain_http_to_a_host_name_is_refused(self) -> None:
        command = [*EXAMPLE_COMMAND, "http://node.invalid:7480"]
        result = subprocess.run(
            command, env=self.environment, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        self.assertIn("would expose the token", result.stderr)
        self.assertEqual(self.requests, [])

    def test_neither_a_proxy_nor_a_redirect_gets_the_token(self) -> None:
        command = [*EXAMPLE_COMMAND, self.url]
        with subprocess.Popen(command, env=self.environment, stderr=subprocess.DEVNULL) as client:
            self.was_redirected.wait(TIMEOUT_S)
            client.kill()
        expected = [("/v1/picture?scope=global", "Bearer t"), ("/moved", None)]
        self.assertEqual(self.requests[:2], expected)


class InstallationTest(unittest.TestCase):
    def test_each_cargo_install_has_the_compiler_flags_of_a_clone(self) -> None:
        config = tomllib.loads((ROOT_DIRECTORY / ".cargo/config.toml").read_text())
        flags = " ".join(config["target"]["cfg(all())"]["rustflags"])
        pages = [ROOT_DIRECTORY / "README.md", *ROOT_DIRECTORY.glob("docs/*.md")]
        text = "".join(page.read_text() for page in pages)
        self.assertEqual(set(re.findall(r"(\S*) ?cargo install -", text)), {f"RUSTFLAGS={flags}"})

    def test_the_build_script_refuses_an_optimized_build_without_those_flags(self) -> None:
        config = tomllib.loads((ROOT_DIRECTORY / ".cargo/config.toml").read_text())
        clone_flags = "\x1f".join(config["target"]["cfg(all())"]["rustflags"])
        with tempfile.TemporaryDirectory() as directory:
            script = Path(directory) / "build"
            source = ROOT_DIRECTORY / "crates/trackmesh/build.rs"
            subprocess.run(["rustc", "--edition=2024", source, "-o", script], check=True)
            for flags, is_refused in [
                ("", True),
                ("-Ctarget-cpu=native", True),
                (clone_flags, False),
            ]:
                environment = {"OPT_LEVEL": "3", "CARGO_ENCODED_RUSTFLAGS": flags}
                output = subprocess.check_output([script], env=environment, text=True)
                self.assertEqual("cargo::error=" in output, is_refused, flags)
