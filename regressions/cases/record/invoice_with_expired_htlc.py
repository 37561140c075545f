"""The node's bitcoind stops receiving blocks, while those of the voters and watchtowers advance by 60. A peer pays
an invoice with an HTLC that expired 35 blocks ago. The node must not fulfill it. --control: the node's bitcoind is
current."""

import contextlib
import http.client
import http.server
import json
import threading
import time

from case_result import print_log
from checks import require_true
from deployment import retry_until
from proxied_deployment import ProxiedDeployment, run_test
from sim_peers import Peers

TIP_AGE_S = 10 * 3600


class LedgerHandler(http.server.BaseHTTPRequestHandler):
    """Relays RPC calls. Once `server.frozen_tip` is set, it reports that tip."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle(self):
        with contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()

    def do_POST(self):
        data, tip = self.rfile.read(int(self.headers["Content-Length"])), self.server.frozen_tip
        request = json.loads(data)
        method = isinstance(request, dict) and request["method"]
        if tip and method in ("getblockchaininfo", "waitforblockheight"):
            time.sleep(0.5 * (method == "waitforblockheight"))
            result = tip if method == "getblockchaininfo" else {"height": tip["blocks"], "hash": tip["bestblockhash"]}
            status, body = 200, json.dumps({"id": request["id"], "result": result, "error": None}).encode()
        else:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.ledger_port)) as connection:
                connection.request("POST", "/", data)
                response = connection.getresponse()
                status, body = response.status, response.read()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def check_invoice(is_control):
    cluster = ProxiedDeployment()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), LedgerHandler)
    server.ledger_port, server.frozen_tip = cluster.ports["ledger"], None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster.edit_config("node", r'url = ".*"', f'url = "http://127.0.0.1:{server.server_port}"')
    cluster.start_all()
    peers = Peers(cluster, 1)
    [channel] = peers.open_channels([(0, 2_000_000, 500_000)])
    if not is_control:
        tip = cluster.call_ledger("getblockchaininfo")
        server.frozen_tip = dict(tip, time=tip["time"] - TIP_AGE_S)
    time.sleep(1)
    cluster.generate_blocks(60)
    require_true(
        retry_until(lambda: all(voter["ledger_height"] == cluster.height for voter in cluster.get_status()["voters"])),
        "current voters",
    )
    time.sleep(12)
    info = cluster.try_node_call("get_info")["Ok"]
    print_log("ledger height", cluster.height, "node height", info["height"], "htlc_refusal", info["htlc_refusal"])
    result = cluster.try_command("invoice --dir node --amount-msat 900000000")
    if result.status == 1:
        return True, "expected no preimage; got no invoice"
    outcome = peers.wait_for_outcome(
        peers.send_invoice_part(channel, json.loads(result.stdout)["payment_hash"], 900_000_000, distance=-35)
    )
    require_true(not str(outcome).startswith("not offered"), outcome)
    return outcome != "fulfilled", f"expected no preimage for an HTLC that expired 35 blocks ago; got outcome {outcome}"


run_test(check_invoice)
