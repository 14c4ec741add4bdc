"""A store in memory that answers as S3 does: after a delay, in pages, and now and then with an empty page or SlowDown."""

import bisect
import os
import random
import re
import threading
import time
from collections import Counter
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlparse

from support.mock_store import AS_S3, DATE, PORT


class S3(ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 1024

    def __init__(self, cluster, delay_s=0.0, odd_share=0.0):
        super().__init__(("127.0.0.1", PORT), Handler)
        self.objects, self.keys, self.lock, self.counts = {}, [], threading.Lock(), Counter()
        self.delay_s, self.odd_share = delay_s, odd_share
        self.before: Callable[[str, str], object] = lambda verb, key: None
        threading.Thread(target=self.serve_forever, daemon=True).start()
        for environment in os.environ, cluster.environment:
            for name in [it for it in environment if re.search("proxy|^aws_", it, re.IGNORECASE)]:
                del environment[name]
            environment.update({name: it for name, it in AS_S3.items() if name.startswith("AWS")})

    def handle_error(self, request, client_address):
        """Its clients are killed amid their requests."""


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *words):
        pass

    def answer(self, code, body=b"", more=""):
        head = f'HTTP/1.1 {code} -\r\nContent-Length: {len(body)}\r\nETag: "e"\r\nLast-Modified: {DATE}\r\n{more}\r\n'
        self.wfile.write(head.encode() + body)

    def serve(self):
        store, url = self.server, urlparse(self.path)
        key, body = (
            unquote(url.path).partition("/bucket")[2][1:],
            self.rfile.read(int(self.headers["Content-Length"] or 0)),
        )
        query = {name: values[0] for name, values in parse_qs(url.query).items()}
        verb = "LIST" if "list-type" in query else self.command
        store.counts[verb] += 1
        store.before(verb, key or query.get("prefix", "")), time.sleep(store.delay_s)
        if random.random() < store.odd_share:
            return self.answer(503, b"<Error><Code>SlowDown</Code></Error>")
        with store.lock:
            answer = getattr(self, verb.lower())(store, key, body, query)
        self.answer(*answer)

    do_GET = do_PUT = do_DELETE = serve

    def put(self, store, key, body, query):
        key in store.objects or bisect.insort(store.keys, key)
        store.objects[key] = body
        return (200,)

    def delete(self, store, key, body, query):
        if store.objects.pop(key, None) is not None:
            del store.keys[bisect.bisect_left(store.keys, key)]
        return (204,)

    def get(self, store, key, body, query):
        if (found := store.objects.get(key)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        if not (wanted := self.headers["Range"]):
            return 200, found
        first, last = map(int, wanted.removeprefix("bytes=").split("-"))
        if not (part := found[first : last + 1]):
            return 416, b"<Error><Code>InvalidRange</Code></Error>"
        return 206, part, f"Content-Range: bytes {first}-{first + len(part) - 1}/{len(found)}\r\n"

    def list(self, store, key, body, query):
        prefix, most = query.get("prefix", ""), min(1000, int(query.get("max-keys", 1000)))
        after = query.get("continuation-token", "@" + query.get("start-after", ""))[1:]
        at = max(bisect.bisect_right(store.keys, after), bisect.bisect_left(store.keys, prefix))
        keys = [it for it in store.keys[at : at + most + 1] if it.startswith(prefix)]
        page = keys[: random.randrange(most) // 2 if random.random() < 5 * store.odd_share else most]
        entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-09T10:00:00Z</LastModified></Contents>"
        text = "".join(entry.format(it, len(store.objects[it])) for it in page)
        if len(page) < len(keys):
            token = page[-1] if page else after
            text += f"<IsTruncated>true</IsTruncated><NextContinuationToken>@{token}</NextContinuationToken>"
        return 200, f"<ListBucketResult>{text}</ListBucketResult>".encode()
