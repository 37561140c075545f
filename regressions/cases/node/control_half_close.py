"""The control socket carries out a request but sends no response if the client has closed its sending half.

--control: the client keeps its sending half open.
"""

import json
import socket

from node_harness import poll_until, run_scenario


def check_half_close(cluster, is_control):
    host, port = cluster.config["node"]["control_listen"].split(":")
    token = (cluster.node_directory / "control.token").read_text().strip()
    request = {"id": 1, "request": {"set_default_fee": {"base_msat": 7, "proportional_ppm": 1}}}
    with socket.create_connection((host, int(port)), 30) as connection, connection.makefile() as lines:
        connection.sendall(f'{token}\n{json.dumps(request)}\n\n{{"id":2}}\nnot JSON\n'.encode())
        if not is_control:
            connection.shutdown(socket.SHUT_WR)
        answers = [lines.readline() for _ in range(3)]
        if all(answers):
            responses = [json.loads(answer)["response"] for answer in answers]
            results = {response["id"]: list(response["result"]) for response in responses}
            if results != {0: ["Err"], 1: ["Ok"], 2: ["Err"]}:
                return f"expected Ok for the request and Err for each malformed line, got {responses}"
            if not is_control and (line := lines.readline()):
                return f"expected the end of the stream after the last response, got {line}"
            return None
    has_effect = poll_until(lambda: cluster.call_node("get_fees")["default"]["base_msat"] == 7, 5)
    return f"expected a response line, got the end of the stream; the request took effect: {has_effect}"


run_scenario(check_half_close)
