"""An object store in memory, which answers as S3 or as Azure does, and whose habits a case can change."""

import base64
import re
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qs, unquote, urlparse

from support.rig import Cluster

PORT = 7071
DATE = "Sat, 09 Jan 2027 10:00:00 GMT"
AS_S3 = {
    "SHOAL_OBJECT_STORE": "s3://bucket/p",
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{PORT}",
    "AWS_ALLOW_HTTP": "true",
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "not-a-secret",
}
AS_AZURE = {
    "SHOAL_OBJECT_STORE": "az://bucket/p",
    "AZURE_STORAGE_ACCOUNT_NAME": "test",
    "AZURE_STORAGE_ACCOUNT_KEY": base64.b64encode(b"not-a-secret").decode(),
    "AZURE_STORAGE_ENDPOINT": f"http://127.0.0.1:{PORT}/test",
    "AZURE_ALLOW_HTTP": "true",
}


class MockStore(ThreadingHTTPServer):
    daemon_threads = True

    def __init__(self, cluster: Cluster, is_azure: bool = False) -> None:
        super().__init__(("127.0.0.1", PORT), Handler)
        self.is_azure = is_azure
        self.objects: dict[str, bytes] = {}
        self.put_keys: list[str] = []
        self.order: Callable[[str], Any] = lambda key: key
        self.is_refused: Callable[[str], bool] = lambda _: False
        threading.Thread(target=self.serve_forever, daemon=True).start()
        inherited = re.compile("proxy|^(aws|azure|google)_", re.IGNORECASE)
        cluster.environment = {name: it for name, it in cluster.environment.items() if not inherited.search(name)}
        cluster.environment |= AS_AZURE if is_azure else AS_S3

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Brokers are killed amid their requests."""

    def keys_of_records(self) -> list[str]:
        return sorted(key for key in list(self.objects) if re.search(r"/\d+/\d{20}-", key))


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: MockStore

    def log_message(self, format: str, *args: Any) -> None:
        pass

    def answer(self, code: int, body: bytes = b"", headers: dict[str, str] | None = None) -> None:
        self.send_response(code)
        usual = {"Content-Length": str(len(body)), "ETag": '"e"', "Last-Modified": DATE}
        for name, value in (usual | (headers or {})).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def key(self) -> str:
        return unquote(urlparse(self.path).path).split("/bucket", 1)[1].lstrip("/")

    def body(self) -> bytes:
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def do_PUT(self) -> None:
        self.server.objects[self.key()] = self.body()
        self.server.put_keys.append(self.key())
        self.answer(201 if self.server.is_azure else 200)

    def do_DELETE(self) -> None:
        self.server.objects.pop(self.key(), None)
        self.answer(202 if self.server.is_azure else 204)

    def do_POST(self) -> None:
        """Azure's batch of deletions."""
        parts = b""
        for number, path in enumerate(re.findall(rb"DELETE (\S+) HTTP", self.body())):
            self.server.objects.pop(unquote(path.decode()).split("/bucket/", 1)[1], None)
            parts += b"--b\r\nContent-Type: application/http\r\nContent-ID: %d\r\n\r\n" % number
            parts += b"HTTP/1.1 202 Accepted\r\nx-ms-version: 1\r\n\r\n\r\n"
        self.answer(202, parts + b"--b--\r\n", {"Content-Type": "multipart/mixed; boundary=b"})

    def do_GET(self) -> None:
        query = {name: values[0] for name, values in parse_qs(urlparse(self.path).query).items()}
        found = self.server.objects.get(self.key())
        if "list-type" in query or query.get("comp") == "list":
            self.answer(200, self.listing(query).encode())
        elif found is None:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif self.server.is_refused(self.key()):
            self.answer(409 if self.server.is_azure else 403, b"<Error><Code>InvalidObjectState</Code></Error>")
        elif wanted := self.headers.get("Range"):
            first, last = map(int, wanted.removeprefix("bytes=").split("-"))
            part = found[first : last + 1]
            self.answer(206, part, {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(found)}"})
        else:
            self.answer(200, found)

    def listing(self, query: dict[str, str]) -> str:
        order, prefix = self.server.order, query.get("prefix", "")
        sizes = {key: len(it) for key, it in dict(self.server.objects).items() if key.startswith(prefix)}
        if not self.server.is_azure:
            keys = sorted((key for key in sizes if key > query.get("start-after", "")), key=order)
            entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-09T10:00:00Z</LastModified></Contents>"
            return f"<ListBucketResult>{''.join(entry.format(key, sizes[key]) for key in keys)}</ListBucketResult>"
        keys = sorted((key for key in sizes if order(key) >= order(query.get("startFrom", ""))), key=order)
        properties = f"<Last-Modified>{DATE}</Last-Modified><Content-Type>a/b</Content-Type>"
        entry = "<Blob><Name>{}</Name><Properties><Content-Length>{}</Content-Length>{}</Properties></Blob>"
        blobs = "".join(entry.format(key, sizes[key], properties) for key in keys)
        return f"<EnumerationResults><Blobs>{blobs}</Blobs></EnumerationResults>"
