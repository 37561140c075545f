# BOLT 8, and bounds on connections

## The problem

A peer named itself in a TLV of `init`, so a misconfigured one closed 60 channels of another. 48
connections that sent pings and never read aborted a node capped at 1 GiB: each could queue 16 MiB.
16,300 idle connections locked out new peers, 100 blocked `/metrics` and 300 the control port: each
listener had a limit, and refused or delayed the newcomer. The gateway had neither limit nor timeout.
The tests had one misbehaving connection at a time, and the docs listed the missing authentication as a
known limit.

## The handshake

`snow` has no secp256k1, so it would need a custom resolver and our own key rotation, and
`rust-lightning` would bring a whole node. The handshake is about 300 lines over `ring`'s
ChaCha20-Poly1305 and HKDF, which TLS already links, and libsecp256k1's ECDH. All 16 cases of BOLT 8's
appendix pass, and the Python example and the interoperability cases use `pyln-proto`.

## The node key

| Option | Result |
|---|---|
| a new random key in `keys.bin` | old backups lack it, and two restored copies would differ |
| a threshold key | each handshake needs a quorum, and strangers could make the devices work |
| **a PRF of the identity seed** | every existing backup has it |

The tests of a replaced node key showed the price: a new seed is a new node id, and the peers' channels
name the old one. So `setup inherit-node-id` copies the secret into the new key file.

## Bounds

Refusing the newcomer favours whoever came first, and a timeout alone only sets the rate that a flood
needs. All listeners now share one pool that evicts the oldest unauthenticated connection of the source
with the most, as the voters' TLS listener did, in logarithmic time. Peers have two pools, because in one
pool authenticated strangers would outrank every handshake. Only a confirmed channel protects a peer: an
unfunded one costs nothing.

A limit for each connection cannot bound memory, since 16,384 frames of 64 KiB are 1 GiB. Not reading
from a peer that does not read can deadlock two honest peers. So buffers above 2 KiB share one budget,
and the largest goes first. The kernel's socket buffers are not counted.
