"""The systemd units of two participants on one host must share no user, directory or passphrase."""

import re
import sys
from pathlib import Path

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[3] / "deploy"
# The gateway runs in place of the node, with its directory.
UNITS = [("voter", ""), ("node", ""), ("watchtower@", "watchtower"), ("watchtower@", "watchtower1")]


def read_identity(unit, instance=""):
    text = (DEPLOY_DIRECTORY / f"lnquorum-{unit}.service").read_text().replace("%i", instance)
    settings = dict(re.findall(r"^(\w+)=(.*)$", text, re.MULTILINE))
    assert f"--dir /var/lib/{settings['StateDirectory']}/" in settings["ExecStart"]
    return settings["User"], settings["StateDirectory"], settings["LoadCredentialEncrypted"]


assert read_identity("gateway") == read_identity("node")
identities = [read_identity(*unit) for unit in UNITS]
shared = [values for values in zip(*identities, strict=True) if len(set(values)) < len(UNITS)]
print(f"expected distinct values, got {shared}" if shared else "passed")
sys.exit(bool(shared))
