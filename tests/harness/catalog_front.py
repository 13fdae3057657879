"""Stands between a cluster and an Iceberg catalog, so that a test can act in the middle of a commit."""

import contextlib
import functools
import json
import threading
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
        front, request = self.server, json.loads(body or "{}")
        front.logins.add(self.headers.get("Authorization"))
        added = [it["snapshot"] for it in request.get("updates", []) if it["action"] == "add-snapshot"]

        def forward():
            # As in the catalogs that are built on Iceberg 1.5 for Java.
            if any(len(it["snapshot-ids"]) != 1 for it in request.get("updates", []) if "snapshot-ids" in it):
                return 400, b'{"error": {"message": "one snapshot id in each update"}}'
            return front.forward(self.path, body)

        if any(it["action"] == "remove-snapshots" for it in request.get("updates", [])):
            send = functools.partial(front.on_expiry, forward)
        else:
            send = forward
        status, answer = front.on_commit(send, added[-1]) if added else send()
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Length", len(answer))
            self.end_headers()
            self.wfile.write(answer)

    do_POST = do_GET

    def log_message(self, *_):
        pass


class CatalogFront(ThreadingHTTPServer):
    """`on_commit` gets a function that passes the request on, and the last new snapshot. Both return a
    status and a body. `on_expiry` gets only the function, for a request that removes snapshots."""

    def __init__(self, catalog):
        super().__init__(("127.0.0.1", 0), Handler)
        self.catalog, self.address, self.logins = catalog, f"http://127.0.0.1:{self.server_port}", set()
        self.pass_commits()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def pass_commits(self):
        self.on_commit = lambda forward, _: forward()
        self.on_expiry = lambda forward: forward()

    def forward(self, path, body):
        request = urllib.request.Request(self.catalog + path, body, {"Content-Type": "application/json"})
        try:
            with urllib.request.urlopen(request) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.read()
