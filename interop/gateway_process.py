"""A running `lnquorum gateway`, and its gRPC API."""

import subprocess
import sys
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Any

import grpc

from checks import require_true, wait_until

PROTO_DIRECTORY = Path(__file__).resolve().parent.parent / "crates/gateway/proto"


@cache
def load_api() -> Any:
    """Returns the modules of the messages and of the services."""
    sys.path.append(str(PROTO_DIRECTORY))
    return grpc.protos_and_services("lnquorum.proto")


def build_request(method: str, **fields: object) -> Any:
    messages = load_api()[0]
    input_type = messages.DESCRIPTOR.services_by_name["Signer"].methods_by_name[method].input_type
    return getattr(messages, input_type.name)(**fields)


def connect_stub(directory: Path, address: str, options: Sequence[tuple[str, object]] = ()) -> Any:
    """Returns a stub with the client certificate of the node directory `directory`."""
    files = ((directory / "gateway" / f"{name}.pem").read_bytes() for name in ("ca", "client-key", "client"))
    options = [("grpc.ssl_target_name_override", "localhost"), ("grpc.enable_http_proxy", 0), *options]
    return load_api()[1].SignerStub(grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), options))


class Gateway:
    def __init__(self, process: subprocess.Popen[str], directory: Path) -> None:
        """Connects to the address that `process` prints."""
        self.process, self.directory = process, directory
        self.address = process.stdout.readline().strip() if process.stdout else ""
        self.stub = connect_stub(directory, require_true(self.address, "the gateway printed no address"))

    def call_once(self, method: str, timeout_s: float = 20, **fields: object) -> tuple[str, Any]:
        """Returns the status code's name, and the response or the error's text."""
        try:
            return "OK", getattr(self.stub, method)(build_request(method, **fields), timeout=timeout_s)
        except grpc.RpcError as error:
            return error.code().name, error.details()

    def wait_for_verdict(self, method: str, **fields: Any) -> str:
        """Repeats the call on UNAVAILABLE, as a client must, and returns the name of the first other status code."""
        statuses: list[str] = []

        def has_verdict() -> bool:
            statuses.append(self.call_once(method, **fields)[0])
            return statuses[-1] != "UNAVAILABLE"

        wait_until(has_verdict, f"a verdict on {method}")
        return statuses[-1]

    def settle_payment(self, *parts: tuple[Any, int], preimage: bytes = bytes(32)) -> str:
        """Returns the verdict on the payment of `parts`, each a channel and an HTLC id."""
        fields = [{"slot": channel.slot, "htlc_id": htlc_id} for channel, htlc_id in parts]
        return self.wait_for_verdict("SettlePayment", preimage=preimage, parts=fields)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()
