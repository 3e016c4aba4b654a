"""Reads what the built-in clients of a run received, which is all that a simulated run has."""

import msgspec

from .recording import BodyParser, Exchange, Picture, Recording
from .truth import open_table


class Delivery(msgspec.Struct):
    client: int
    node: int
    time_s: float
    picture: msgspec.Raw


def read_deliveries(truth_command: list[str], first_cycle: int) -> Recording:
    """Each delivery becomes a poll that is answered at once."""
    recording, parser = Recording([], {}), BodyParser()
    with open_table(truth_command, "deliveries", header_line_count=0) as lines:
        for index, line in enumerate(lines):
            delivery = msgspec.json.decode(line, type=Delivery)
            picture = parser.parse_body(bytes(delivery.picture))
            if not isinstance(picture, Picture):
                raise ValueError(f"delivery {index} holds no picture")
            client, unix_s = f"client-{delivery.client}", first_cycle + delivery.time_s
            recording.pictures[str(index)] = picture
            recording.exchanges.append(
                Exchange(client, "poll", delivery.node, unix_s, unix_s, 200, body_digest=str(index))
            )
    return recording
