#!/usr/bin/env python3
"""Serves call.html on loopback, and passes one offer and one answer between two browsers."""

import argparse
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

WRITABLE_PATHS = {"/offer", "/answer", "/offer-statistics", "/answer-statistics"}
MAX_DOCUMENT_SIZE = 65536
documents = {"/": Path(__file__).with_name("call.html").read_bytes()}


class DocumentHandler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        path = urlsplit(self.path).path
        if path not in documents:
            return self.send_error(HTTPStatus.NOT_FOUND)
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Type", "text/html" if path == "/" else "text/plain")
        self.end_headers()
        self.wfile.write(documents[path])

    def do_PUT(self) -> None:
        size = int(self.headers.get("Content-Length", 0))
        if self.path not in WRITABLE_PATHS or not 0 < size <= MAX_DOCUMENT_SIZE:
            return self.send_error(HTTPStatus.BAD_REQUEST, "unknown path, or empty or oversized document")
        documents[self.path] = self.rfile.read(size)
        self.send_response(HTTPStatus.NO_CONTENT)
        self.end_headers()

    def log_message(self, *arguments: object) -> None:
        """The pages poll, so requests are not logged."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", type=int, help="0 takes a free one")
    server = ThreadingHTTPServer(("127.0.0.1", parser.parse_args().port), DocumentHandler)
    print(f"http://127.0.0.1:{server.server_port}", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    main()
