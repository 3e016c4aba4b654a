"""Follows the live picture and prints the tracks that end. Needs only the standard library.

Usage: [TRACKMESH_TOKEN=... SSL_CERT_FILE=ca.crt] python3 follow_picture.py URL [URL ...]

A node beyond loopback has an https:// URL and needs both variables.
"""

import itertools
import json
import os
import sys
import time
from collections.abc import Iterator, Sequence
from http.client import HTTPException
from ipaddress import ip_address
from typing import Literal, NotRequired, TypedDict
from urllib.parse import urlsplit
from urllib.request import ProxyHandler, Request, build_opener, getproxies

TIMEOUT_S = 3.0
RETRY_DELAY_S = 0.2


class Track(TypedDict):
    id: str
    lat: float
    lon: float
    stale: bool


class TrackEnd(TypedDict):
    id: str
    reason: Literal["merged", "lost", "expired"]
    into: NotRequired[str]


class Picture(TypedDict):
    cycle: int
    cursor: str
    scope: Literal["global", "partial"]
    reset: bool
    tracks: list[Track]
    ended: list[TrackEnd]


def is_confidential(url: str) -> bool:
    """Returns whether a request to `url` is encrypted or stays on this host."""
    parts = urlsplit(url)
    if parts.scheme == "https" or parts.hostname == "localhost":
        return True
    try:
        return ip_address(parts.hostname or "").is_loopback
    except ValueError:
        return False


def follow_pictures(base_urls: Sequence[str], token: str | None) -> Iterator[Picture]:
    """Yields global pictures with increasing cycles, and moves to the next node on a failure."""
    for url in base_urls:
        if token and not is_confidential(url):
            sys.exit(f"{url} is plain HTTP beyond loopback, which would expose the token")
    # A proxy from the environment would get the token of a loopback URL in clear.
    proxies = {scheme: url for scheme, url in getproxies().items() if scheme == "https"}
    opener = build_opener(ProxyHandler(proxies))
    resume = ""
    for base_url in itertools.cycle(url.rstrip("/") for url in base_urls):
        try:
            while True:
                request = Request(f"{base_url}/v1/picture?scope=global{resume}")
                if token:
                    request.add_unredirected_header("Authorization", f"Bearer {token}")
                with opener.open(request, timeout=TIMEOUT_S) as response:
                    picture: Picture = json.load(response)
                resume = f"&cursor={picture['cursor']}"
                yield picture
        except (OSError, HTTPException) as error:
            print(f"{base_url}: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_S)


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    for picture in follow_pictures(sys.argv[1:], os.environ.get("TRACKMESH_TOKEN")):
        stale_count = sum(track["stale"] for track in picture["tracks"])
        print(f"{picture['cycle']}: {len(picture['tracks'])} tracks, {stale_count} stale")
        for end in picture["ended"]:
            print(f"  {end['id']} {end['reason']} {end.get('into', '')}")


if __name__ == "__main__":
    main()
