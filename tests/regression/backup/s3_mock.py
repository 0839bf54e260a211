"""An in-memory S3 server on loopback, with ETags and conditional writes. It checks no signature."""

import hashlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

CREDENTIALS = {"AWS_ACCESS_KEY_ID": "mock", "AWS_SECRET_ACCESS_KEY": "mock"}


def compute_etag(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


class S3Mock:
    """`before_request(method, name)` runs once a request is received, before it takes effect, and
    may block.
    """

    def __init__(self, has_conditional_writes=True):
        self.has_conditional_writes = has_conditional_writes
        self.objects, self.lock = {}, threading.Lock()
        self.before_request = lambda method, name: None
        mock = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle_request(self):
                url = urlsplit(self.path)
                name = unquote(url.path).removeprefix("/bucket").removeprefix("/")
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                mock.before_request(self.command, name)
                with mock.lock:
                    status_code, reply = mock.execute_request(
                        self.command, name, url.query, self.headers, body
                    )
                    etag = compute_etag(mock.objects.get(name, b""))
                try:
                    self.send_response(status_code)
                    self.send_header("ETag", etag)
                    self.send_header("Content-Length", str(len(reply)))
                    self.end_headers()
                    self.wfile.write(reply)
                except OSError:
                    self.close_connection = True

            do_GET = do_PUT = do_DELETE = handle_request

            def log_message(self, *_):
                pass

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.server.handle_error = lambda *_: None
        self.options = [
            "--archive",
            "s3://bucket",
            "--s3-endpoint",
            f"http://127.0.0.1:{self.server.server_port}",
        ]
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def execute_request(self, method, name, query, headers, body):
        stored = self.objects.get(name)
        if method == "PUT":
            headers = headers if self.has_conditional_writes else {}
            if (headers.get("If-None-Match") and stored is not None) or (
                headers.get("If-Match")
                and (stored is None or headers["If-Match"] != compute_etag(stored))
            ):
                return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
            self.objects[name] = body
            return 200, b""
        if method == "DELETE":
            self.objects.pop(name, None)
            return 204, b""
        if not name:
            prefix = parse_qs(query).get("prefix", [""])[0]
            contents = "".join(
                f"<Contents><Key>{escape(key)}</Key></Contents>"
                for key in sorted(self.objects)
                if key.startswith(prefix)
            )
            return (
                200,
                b"<ListBucketResult><IsTruncated>false</IsTruncated>%b</ListBucketResult>"
                % contents.encode(),
            )
        return (404, b"<Error><Code>NoSuchKey</Code></Error>") if stored is None else (200, stored)
