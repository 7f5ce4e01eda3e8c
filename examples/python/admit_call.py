#!/usr/bin/env python3
"""The backend's part: admits a call, and writes each participant's ticket to <participant ID>.ticket."""

import argparse
import json
import os
import sys
import time
import urllib.parse
from typing import Any

from control_api import StatusError, send_api_request


def admit_call(control_urls: list[str], token: str, call_id: str, participants: list[dict[str, Any]]) -> Any:
    """Returns the admitted call. A request without a decision is repeated, with the same call_id, on the next node."""
    last_error: OSError | None = None
    for url in control_urls * 5:
        try:
            return send_api_request(url, token, "PUT", f"/v1/calls/{urllib.parse.quote(call_id, safe='')}",
                                    {"participants": participants})
        except OSError as error:
            if isinstance(error, StatusError) and error.status != 503:
                sys.exit(f"refused with {error}")
            last_error = error
        time.sleep(0.2)
    sys.exit(f"no control node gave a decision: {last_error}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", help="JSON with control_urls and api_token, as `wovenline up` writes")
    parser.add_argument("call_id")
    parser.add_argument("regions", nargs=2, help="the regions of p1 and p2")
    parser.add_argument("--audio-kbit-s", type=int, default=64)
    parser.add_argument("--video-kbit-s", nargs="*", type=int, default=[300, 500, 800])
    arguments = parser.parse_args()
    with open(arguments.cluster_file) as file:
        cluster = json.load(file)
    participants = [
        {"id": participant_id, "region": region, "audio_kbit_s": arguments.audio_kbit_s,
         "video_kbit_s": arguments.video_kbit_s}
        for participant_id, region in zip(["p1", "p2"], arguments.regions)
    ]
    call = admit_call(cluster["control_urls"], cluster["api_token"], arguments.call_id, participants)
    os.umask(0o077)  # A ticket holds the call's keys.
    for participant in call["participants"]:
        with open(f"{participant['id']}.ticket", "w") as file:
            file.write(participant["ticket"])


if __name__ == "__main__":
    main()
