"""A proxy between the node and the ledger, which can change its cookie and stall connections."""

import base64
import http.client
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from checks import require_true
from cluster import Cluster


class LedgerProxy(ThreadingHTTPServer):
    """Relays the node's RPC calls to the cluster's ledger, and authenticates them with a cookie file."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(("127.0.0.1", 0), LedgerProxyHandler)
        self.ledger_address = cluster.config["ledger"]["url"].removeprefix("http://").rstrip("/")
        self.cookie_file, self.authorization = cluster.directory / "ledger.cookie", ""
        # A connection that was accepted before this monotonic time gets no response, and stays open.
        self.stall_time_s, self.is_stopped = 0.0, threading.Event()
        self.has_refused = threading.Event()
        self.renew_cookie()

    def renew_cookie(self) -> None:
        cookie = f"__cookie__:{os.urandom(16).hex()}"
        self.authorization = f"Basic {base64.b64encode(cookie.encode()).decode()}"
        self.cookie_file.write_text(cookie)


class LedgerProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: LedgerProxy

    def handle(self) -> None:
        self.accept_time_s = time.monotonic()
        with suppress(OSError, http.client.HTTPException):
            super().handle()

    def do_POST(self) -> None:
        request, status, body = self.rfile.read(int(self.headers["Content-Length"])), 401, b""
        if self.headers["Authorization"] == self.server.authorization:
            connection = http.client.HTTPConnection(self.server.ledger_address)
            connection.request("POST", "/", request)
            response = connection.getresponse()
            status, body = response.status, response.read()
            connection.close()
        else:
            self.server.has_refused.set()
        if self.accept_time_s < self.server.stall_time_s:
            self.server.is_stopped.wait()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@contextmanager
def run_ledger_proxy(cluster: Cluster) -> Iterator[LedgerProxy]:
    """Restarts the node with a `LedgerProxy` as its ledger."""
    with LedgerProxy(cluster) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        config_file, old_setting = cluster.node_directory / "config.toml", f'url = "{cluster.config["ledger"]["url"]}"'
        new_setting = f'url = "http://127.0.0.1:{proxy.server_port}"\ncookie_file = "{proxy.cookie_file}"'
        require_true(old_setting in config_file.read_text(), f"config.toml lacks {old_setting}")
        config_file.write_text(config_file.read_text().replace(old_setting, new_setting))
        try:
            cluster.restart_node()
            yield proxy
        finally:
            proxy.is_stopped.set()
            proxy.shutdown()
