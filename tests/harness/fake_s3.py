"""An S3 in memory, with what SeaweedFS lacks: delete markers, rate limits, error codes and expiring tokens."""

import collections
import contextlib
import json
import re
import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from .bucket import etcd
from .waiting import in_background

PAGE_KEYS = 1000
#: What a page of delete markers takes.
PAGE_S = 0.03


def error(status, code):
    return status, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>"


def timestamp(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def folder_of(key):
    """`commits`, for `cluster/commits/1`."""
    return [*key.split("/"), ""][1]


class FakeS3:
    """One bucket, and the etcd that goes with it. It also answers as an instance's metadata service."""

    def __init__(self):
        #: Each key's bytes, and the time at which they were stored.
        self.objects = {}
        #: For some keys, how many delete markers sort just before each.
        self.markers = {}
        #: Counts requests by method and folder, as `GET objects`; and `marker pages commits` and `throttled`.
        self.counts = collections.Counter()
        #: Gives the status and code with which a request for a key fails, if it does. In bulk, the method is `DELETE`.
        self.fails = lambda method, key: None
        #: How many keys may be written or deleted in a second, if there is a limit.
        self.write_rate = None
        #: The sizes of the parts of each multipart upload.
        self.part_sizes = {}
        self.gives_credentials = True
        self._parts, self._lock, self._allowance = collections.defaultdict(dict), threading.Lock(), (0, 0)

    def __enter__(self):
        self._stack = contextlib.ExitStack()
        self.etcd_port = self._stack.enter_context(etcd()).port
        server = self._stack.enter_context(Server(("127.0.0.1", 0), Handler))
        server.s3, self.endpoint = self, f"http://127.0.0.1:{server.server_port}"
        in_background(server.serve_forever)
        self._stack.callback(server.shutdown)
        return self

    def __exit__(self, *_):
        self._stack.close()

    def flags(self, is_signed=False):
        """What a cluster needs in order to use it."""
        environment = dict.fromkeys(["AWS_ENDPOINT", "AWS_METADATA_ENDPOINT"], self.endpoint)
        environment["AWS_SKIP_SIGNATURE"] = "false" if is_signed else "true"
        meta = f"etcd://127.0.0.1:{self.etcd_port}/cluster"
        return {"store": "s3://bucket/cluster", "meta": meta, "environment": environment}

    def keys(self, prefix):
        with self._lock:
            return sorted(key for key in self.objects if key.startswith(prefix))

    def put(self, key, data):
        with self._lock:
            self.objects[key] = (data, time.time())

    def answer(self, method, target, headers, body):
        """The status, the headers and the body."""
        url = urlsplit(target)
        query, key = dict(parse_qsl(url.query, keep_blank_values=True)), unquote(url.path)[len("/bucket/") :]
        if url.path.startswith("/latest/"):
            return self._credentials(url.path)
        if "list-type" in query:
            return self._list(query["prefix"], query.get("continuation-token") or f"0 {query.get('start-after', '')}")
        with self._lock:
            self.counts[f"{method} {folder_of(key)}"] += 1
            if "delete" in query:
                return self._delete_in_bulk(re.findall("<Key>(.*?)</Key>", body.decode()))
            if failure := self._failure(method, key):
                return error(*failure)
            if method == "DELETE":
                self.objects.pop(key, None)
                return 204, {}, ""
            if method in ("GET", "HEAD"):
                return self._get(key, headers["Range"])
            if headers["If-None-Match"] == "*" and key in self.objects:
                return error(412, "PreconditionFailed")
            return self._upload(key, query, body)

    def _credentials(self, path):
        """A token that is valid for four more minutes, and so is always due to be refreshed."""
        if not self.gives_credentials:
            self.counts["refused credentials"] += 1
            return 403, {}, ""
        token = {"AccessKeyId": "a", "SecretAccessKey": "b", "Token": "c", "Expiration": timestamp(time.time() + 240)}
        return 200, {}, json.dumps(token) if path.endswith("/role") else "role"

    def _failure(self, method, key):
        if self.write_rate and method in ("PUT", "DELETE"):
            left, at = self._allowance
            left = min(self.write_rate, left + (time.monotonic() - at) * self.write_rate)
            self._allowance = (left - (left >= 1), time.monotonic())
            if left < 1:
                self.counts["throttled"] += 1
                return 503, "SlowDown"
        return self.fails(method, key)

    def _list(self, prefix, position):
        """A `position` is a count of the markers that have been passed, and the last key."""
        passed, after = position.split(" ", 1)
        ahead = sum(count for key, count in self.markers.items() if key.startswith(prefix) and key > after)
        if int(passed) + PAGE_KEYS <= ahead:
            self.counts[f"marker pages {folder_of(prefix)}"] += 1
            time.sleep(PAGE_S)
            page, token = [], f"{int(passed) + PAGE_KEYS} {after}"
        else:
            with self._lock:
                found = sorted(it for it in self.objects.items() if it[0].startswith(prefix) and it[0] > after)
            page, token = found[:PAGE_KEYS], len(found) > PAGE_KEYS and f"0 {found[PAGE_KEYS - 1][0]}"
        entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>{}</LastModified></Contents>"
        text = "".join(entry.format(key, len(data), timestamp(at)) for key, (data, at) in page)
        text += f"<NextContinuationToken>{token}</NextContinuationToken>" if token else ""
        return 200, {}, f"<ListBucketResult>{text}</ListBucketResult>"

    def _delete_in_bulk(self, keys):
        text = ""
        for key in keys:
            if failure := self._failure("DELETE", key):
                text += f"<Error><Key>{key}</Key><Code>{failure[1]}</Code><Message>No</Message></Error>"
            else:
                self.objects.pop(key, None)
                text += f"<Deleted><Key>{key}</Key></Deleted>"
        return 200, {}, f"<DeleteResult>{text}</DeleteResult>"

    def _get(self, key, wanted):
        if key not in self.objects:
            return error(404, "NoSuchKey")
        data, at = self.objects[key]
        headers = {"Last-Modified": formatdate(at, usegmt=True)}
        if not wanted:
            return 200, headers, data
        first, last = map(int, wanted.removeprefix("bytes=").split("-"))
        part = data[first : last + 1]
        return 206, headers | {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}, part

    def _upload(self, key, query, body):
        if "uploads" in query:
            return 200, {}, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
        if "partNumber" in query:
            self._parts[key][int(query["partNumber"])] = body
            return 200, {}, ""
        if "uploadId" in query:
            parts = [part for _, part in sorted(self._parts.pop(key).items())]
            self.part_sizes[key], self.objects[key] = list(map(len, parts)), (b"".join(parts), time.time())
            return 200, {}, "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>"
        self.objects[key] = (body, time.time())
        return 200, {}, ""


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def respond(self):
        length = int(self.headers.get("Content-Length", 0))
        if len(request := self.rfile.read(length)) < length:
            raise ConnectionAbortedError
        status, headers, body = self.server.s3.answer(self.command, self.path, self.headers, request)
        body = body.encode() if isinstance(body, str) else body
        self.send_response_only(status)
        for name, value in (headers | {"ETag": '"e"', "Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = respond
