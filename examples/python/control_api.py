"""Requests to the control API, for the example backends."""

import hmac
import http.client
import json
import secrets
import urllib.parse
from contextlib import closing
from typing import Any


class StatusError(OSError):
    """The control node answered with an error status."""

    def __init__(self, status: int, body: bytes) -> None:
        super().__init__(f"status {status}: {body.decode(errors='replace')}")
        self.status = status


def verify_server_proof(connection: http.client.HTTPConnection, url: str, token: str) -> None:
    """Without TLS, any local user can listen on the port of a stopped node. See docs/control.md."""
    nonce = secrets.token_hex(16)
    connection.request("GET", f"/proof?nonce={nonce}")
    proofs = connection.getresponse().read().splitlines()
    expected_proof = hmac.new(token.encode(), f"wovenline server proof\n{url}\n{nonce}".encode(), "sha256")
    if expected_proof.hexdigest().encode() not in proofs:
        raise ConnectionError(f"{url} has another API token, lacks this URL in alias_urls, or is no control node")
    # The proof covers only this connection, so http.client must not open another.
    connection.auto_open = False


def send_api_request(url: str, token: str, method: str, path: str, body: Any = None, timeout_s: float = 3) -> Any:
    """Returns the reply's JSON, or None if it has no body. Raises OSError, which may be a StatusError."""
    url = url.rstrip("/")
    parts = urllib.parse.urlsplit(url)
    connection_type = http.client.HTTPSConnection if parts.scheme == "https" else http.client.HTTPConnection
    try:
        with closing(connection_type(parts.netloc, timeout=timeout_s)) as connection:
            if parts.scheme != "https":
                verify_server_proof(connection, url, token)
            connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            reply = response.read()
    except http.client.HTTPException as error:
        raise ConnectionError(f"the request to {url} failed: {error!r}") from error
    if response.status >= 300:
        raise StatusError(response.status, reply)
    return json.loads(reply) if reply else None
