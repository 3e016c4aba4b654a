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
from typing import Literal, NotRequired, TypedDict
from urllib.request import Request, urlopen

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
    scope: Literal["global", "partial"]
    reset: bool
    tracks: list[Track]
    ended: list[TrackEnd]


def follow_pictures(base_urls: Sequence[str], token: str | None) -> Iterator[Picture]:
    """Yields global pictures with increasing cycles, and moves to the next node on a failure."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    after = ""
    for base_url in itertools.cycle(url.rstrip("/") for url in base_urls):
        try:
            while True:
                request = Request(f"{base_url}/v1/picture?scope=global{after}", headers=headers)
                with urlopen(request, timeout=TIMEOUT_S) as response:
                    picture: Picture = json.load(response)
                after = f"&after={picture['cycle']}"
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
