"""Implements an in-memory S3 server on loopback that checks signatures and session tokens, and can
fail.
"""

import hashlib
import hmac
import re
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Lock, Thread
from urllib.parse import parse_qsl, quote, unquote, urlsplit
from xml.sax.saxutils import escape

from harness.s3_server import S3_CREDENTIALS

PAGE_SIZE = 5
# A real token is Base64, so it has characters that need escaping.
TOKEN_PREFIX = "+/="

Reply = tuple[int, bytes]


def make_error_reply(status: int, code: str) -> Reply:
    return status, f"<Error><Code>{code}</Code></Error>".encode()


class FakeS3(ThreadingHTTPServer):
    """Each of `put_faults` serves one PUT: a reply, "close", "stall", or None for a success."""

    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.lock = Lock()
        self.objects: dict[str, bytes] = {}
        self.session_token: str | None = None
        self.put_faults: deque[Reply | str | None] = deque()
        self.client_addresses: list[object] = []  # One for each request.
        self.received_tokens: set[str | None] = set()

    def list_page(self, query: dict[str, str]) -> bytes:
        previous_name = query.get("continuation-token", "").removeprefix(TOKEN_PREFIX)
        names = [name for name in sorted(self.objects) if name > previous_name]
        names = [name for name in names if name.startswith(query["prefix"])]
        page = [escape(name) for name in names[:PAGE_SIZE]]
        body = "".join(f"<Contents><Key>{name}</Key></Contents>" for name in page)
        if len(names) > PAGE_SIZE:
            body += "<IsTruncated>true</IsTruncated>"
            body += f"<NextContinuationToken>{TOKEN_PREFIX}{page[-1]}</NextContinuationToken>"
        return f"<ListBucketResult>{body}</ListBucketResult>".encode()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: FakeS3

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def has_valid_signature(self, path: str, query: dict[str, str], body: bytes) -> bool:
        """Builds the canonical request from the decoded URL, as S3 does."""
        fields = dict(re.findall(r"(\w+)=([^, ]+)", self.headers["Authorization"]))
        scope = fields["Credential"].partition("/")[2]
        names = fields["SignedHeaders"].split(";")
        required_names = {name.lower() for name in self.headers if name.lower().startswith("x-amz")}
        body_hash = hashlib.sha256(body).hexdigest()
        canonical_lines = [
            self.command,
            quote(path),
            "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted(query.items())),
            "".join(f"{name}:{self.headers[name]}\n" for name in sorted(names)),
            fields["SignedHeaders"],
            body_hash,
        ]
        request_hash = hashlib.sha256("\n".join(canonical_lines).encode()).hexdigest()
        text = "\n".join(["AWS4-HMAC-SHA256", self.headers["x-amz-date"], scope, request_hash])
        key = f"AWS4{S3_CREDENTIALS['AWS_SECRET_ACCESS_KEY']}".encode()
        for part in [*scope.split("/"), text]:
            key = hmac.digest(key, part.encode(), "sha256")
        return (
            key.hex() == fields["Signature"]
            and self.headers["x-amz-content-sha256"] == body_hash
            and required_names | {"host"} <= set(names)
        )

    def execute_request(self, body: bytes) -> Reply | str:
        url = urlsplit(self.path)
        path, query = unquote(url.path), dict(parse_qsl(url.query))
        name = path[1:].partition("/")[2]
        self.server.client_addresses.append(self.client_address)
        self.server.received_tokens.add(self.headers["x-amz-security-token"])
        if not self.has_valid_signature(path, query, body):
            return make_error_reply(403, "SignatureDoesNotMatch")
        if self.server.session_token not in (None, self.headers["x-amz-security-token"]):
            return make_error_reply(400, "ExpiredToken")
        if self.command == "PUT":
            if self.server.put_faults and (fault := self.server.put_faults.popleft()):
                return fault
            self.server.objects[name] = body
            return 200, b""
        if self.command == "DELETE":
            self.server.objects.pop(name, None)
            return 204, b""
        if not name:
            return 200, self.server.list_page(query)
        if name not in self.server.objects:
            return make_error_reply(404, "NoSuchKey")
        return 200, self.server.objects[name]

    def handle_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with self.server.lock:
            reply = self.execute_request(body)
        if isinstance(reply, str):
            if reply == "stall":
                self.rfile.read()
            self.close_connection = True
            return
        self.send_response(reply[0])
        self.send_header("Content-Length", str(len(reply[1])))
        self.end_headers()
        self.wfile.write(reply[1])

    do_GET = do_PUT = do_DELETE = handle_request


@contextmanager
def start_fake_s3() -> Iterator[FakeS3]:
    with FakeS3() as server:
        Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()
