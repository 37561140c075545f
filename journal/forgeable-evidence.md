# Evidence that a coordinator can compute alone

No step may build on newly offered HTLCs unless an honest device has passed their sign checks. The
evidence was our MuSig2 partial signature, on the belief that only K devices can make one. That holds
for a fixed nonce. The step carried both nonces, so the node could fix their sum, and with it the
challenge, pick any signature, and solve for our nonce point. With a colluding peer it got all seven
votes past a failed sign check, and our balance fell from 5,000,000 to 10,000 sat.

## Why the checks missed it

The attack on `signature_proof` sent no proof at all, and the simulation sent only real ones. The
mutation test showed that the rule is needed, not that it is sufficient. The model check has no
cryptography. Nobody asked of each input of a verification who chooses it.

## Options

| Option | Verdict |
|---|---|
| The complete signature | We never have it: the peer adds its half only when it closes. |
| A BIP 340 signature under the HTLC key | Sound, but a dust HTLC has none, so it needs one more FROST job on every update with an offer. |
| Statements of K devices inside the step | Self-contained, and the first design. But a step that format 2 left pending has the old proof in its digest. Voters could neither accept nor replace it, and the channel would have to close. |
| **Statements of K devices beside the step** | Chosen. Digests stay as they are, and stored steps do not grow. |

Each signer adds one digest to the attestation batch of its vote. A voter has usually verified that
batch's signature in the certificate already, so a statement costs a Merkle path. It replaces a
partial signature verification, and on a device that did not sign also the rebuilding of the
commitment. The sighash cache and the preference for the last signers went with it. The gain was not
measured by itself.

The price is that a step no longer carries all that its vote needs. The node logs the statements with
the step. If it loses its log, it signs the commitment again, and voters that have validated the step
need none. A lost log, restarted voters and a sign check that has turned false together stall the
channel until the check passes again or the channel closes.

## Siblings

- **The content is not enough.** The first draft stated the commitment's content, as the signature did.
  A replacement can have the same transaction and another backing: sign a forward, replace it by an
  equal unbacked HTLC, and fail the incoming one back. The statement covers tickets and backings.
- **The expiry of a push approval** was checked only before the peer's commitment 0, and `Ready` needs
  no evidence of that signature. Devices now check it before they sign the funding transaction too.
- Endorsements are MACs under group keys, a ledger evidence's point is authenticated by both anchors,
  and voters never read `open_height`. These were checked by reading only.
