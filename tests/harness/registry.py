"""A small server of a Confluent schema registry's HTTP interface."""

import base64
import json
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote


class Registry(ThreadingHTTPServer):
    """While it has a `failure`, that status is all that it answers. It demands any `login`, such as `ana:secret`."""

    def __init__(self, keys=None):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url, self.login, self.failure = f"http{'s' if keys else ''}://127.0.0.1:{self.server_port}", None, None
        #: The entries by their ids less one, and each subject's ids by their versions less one.
        self.entries, self.subjects, self.lock = [], {}, threading.Lock()
        if keys:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(keys.cert, keys.key)
            self.socket = context.wrap_socket(self.socket, server_side=True)

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def register(self, entry, subject=None):
        """Returns the id of an entry, which has a `schema`, and may have a `schemaType` and `references`."""
        with self.lock:
            if entry not in self.entries:
                self.entries.append(entry)
            id, ids = self.entries.index(entry) + 1, self.subjects.setdefault(subject, [])
            if id not in ids:
                ids.append(id)
            return id


class Handler(BaseHTTPRequestHandler):
    def serve(self):
        registry, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        login = base64.b64decode(self.headers.get("Authorization", "").removeprefix("Basic ")).decode()
        if registry.failure or registry.login not in (None, login):
            return self.send_error(registry.failure or 401)
        match self.command, *map(unquote, self.path.split("?")[0].strip("/").split("/")):
            case "GET", "schemas", "ids", id if 0 < int(id) <= len(registry.entries):
                self.answer(200, registry.entries[int(id) - 1])
            case "GET", "schemas", "ids", _:
                self.answer(404, {"error_code": 40403, "message": "Schema not found"})
            case "GET", "subjects", subject, "versions", version if subject in registry.subjects:
                ids = registry.subjects[subject]
                version = len(ids) if version == "latest" else int(version)
                id = ids[version - 1]
                self.answer(200, registry.entries[id - 1] | {"subject": subject, "version": version, "id": id})
            case "POST", "subjects", subject, *_:
                id = registry.register(entry := json.loads(body), subject)
                self.answer(
                    200, entry | {"subject": subject, "version": registry.subjects[subject].index(id) + 1, "id": id}
                )
            case _:
                self.answer(404, {"error_code": 404, "message": "Not found"})

    do_GET = do_POST = serve  # noqa: N815

    def answer(self, status, content):
        body = json.dumps(content).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/vnd.schemaregistry.v1+json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass
