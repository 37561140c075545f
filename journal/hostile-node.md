# Attacks by a hostile node

## Problem

A test that sees a refusal shows that a check exists. It does not show that the check is needed, or
that the checks together keep the funds. The watchtower's part of the promise has no refusal at all.

## Method

`crates/lnquorum/tests/system/hostile_node` starts a 3-of-5 cluster with two witnesses and a
watchtower for each attack. The attackers hold the keys of the node, of all peers and of two devices,
and those devices do not answer the watchtower. An attack runs until its first refusal. Then every
channel closes, and the attackers mine each claim that is valid, ahead of the mempool. The test
follows the deposits and the funding outputs to their unspent descendants. It fails if the attackers
gained anything, if the wallet lacks more than 5,000 sat, or if the refusal is not the expected text
with its rule, limit and value.

Each attack is written once. Its `mutations` test reruns it in the patched copy with one check
removed, and requires that no request is refused and that the loss is of the expected kind.

Rejected: one cluster for all attacks. They all move the height and share the wallet, so they would
have to run in sequence, and a loss could not be attributed.

## Results

With all checks, no attack causes a loss beyond fees.

| Removed check | Attack | Loss |
|---|---|---|
| `key_slot` | open a used slot again with a zero balance | stolen |
| `open_contest_delay` | breach with a delay of one block | stolen |
| `open_parameters` | dust limit above our balance | fees |
| `open_push` | push without an approval | stolen |
| `feerate` | `update_fee` of 1,000,000 sat/kw | fees |
| `commitment_order` | revoke our only commitment | locked |
| `peer_signature` | hold an unsigned commitment, and revoke the signed one | locked |
| `peer_secret` | false secret, then a breach | stolen |
| `commitment_point` | a point of ours whose secret the peer knows | stolen |
| `mutual_close` | close to a foreign address | stolen |
| `htlc_limits` | incoming expiry that is a past Unix time | stolen |
| `htlc_preimage` | fulfil with a false preimage | stolen |
| `forward_backing`, `forward_amount`, `forward_expiry_gap` | forward with another hash, a larger amount, a later expiry | stolen |
| `forward_once` | two routes in sequence; a forward on an old certificate, after a hidden fail-back | stolen |
| quorum size | two routes from one state through different quorums | stolen |
| `dust_exposure` | 50 forwards of HTLCs without outputs | fees |
| `funding_confirmed` | forward from a funding output that does not exist | stolen |
| `expiry_margin` | forward that expires in 100,000 blocks | locked |
| `fail_back` | after the fulfilment; through lagging and restarted voters; with two versions of a commitment | stolen |
| `preimage_retention` | drop the preimage, and let the incoming HTLC expire | stolen |
| `daily_limit`, `suspended`, `payment_approval` | pay without an approval, during a suspension, twice | stolen |
| `signature_proof` | the peer continues although the devices refused to sign | stolen |
| `funding` | fund an outpoint that no commitment spends | locked |
| `claim_destination` | spend a forged anchor with the wallet's fee | fees |
| `claim_fee` | sweep with a fee of 40%; spend the anchor reserve | fees; stolen |
| `withdrawal` | replay an approval with another input | stolen |
| `console_approval` | withdraw, or sweep to a foreign address, with two approvals | stolen |
| a fix below | hidden forward; older commitment; replaced version; watchtower restart | stolen |
| the watchtower | ignore a breach; ignore the expiry of an incoming HTLC; claim a failed forward on a commitment that was revoked after it confirmed | stolen |

For eight rules the loss is not a theft: the funds go to miners, or stay locked until the peer
cooperates or the HTLC expires. A claim request has no destination field, so no removed check makes
an ordinary sweep pay a foreign address. The only path is a recovery plan, so that attack is refused
by `claim_destination` but succeeds only without `console_approval`.

In a mutant run the test waits only 6 s for each action of the watchtower, because a successful attack
can leave it nothing to do. On an overloaded machine such a run could report a loss for that reason
alone. The run with all checks waits 60 s, and a timeout there fails the test.

## Defects found

The voting rules held. Four causes of theft and one large fee loss were in what happens on the ledger. The
first two were reproduced on the unchanged code. The others were found by reading, and their
`mutations` tests reproduce them by removing the fix.

1. **A hidden forward had no deadline.** With vote-locked outputs, the peer gets a signed commitment
   whose certificate no voter sees. The watchtower used pending steps for claims, but only the
   certified state for deadlines. The incoming HTLC expired, and the peer then claimed the forward.
   Deadlines now include the offered HTLCs of pending steps, which only the node's key can create.
2. **An incoming HTLC counted as settled too early,** once our newest commitment had the settlement.
   The node never revoked the previous one, and closed with it after the expiry. The first fix
   waited until the removal was irrevocably committed, which was still wrong: a replaced version of
   the peer's commitment can have the HTLC after that. Now every HTLC in the state has a deadline.
3. **A preimage on the ledger was passed on only through the forward's record.** The peer claimed the
   forward, waited out the contest delay, and failed it off chain, which removed that record. A
   watchtower that restarted afterwards never claimed the incoming HTLC. Preimages now go to every
   incoming HTLC with their hash.
4. **The node could empty the wallet:** all but the anchor reserve into a channel, and the reserve
   into the fee of an anchor spend. HTLC transactions have no fee of their own, so the watchtower
   could not confirm one. The node must now leave half of the reserve as change. Requiring all of it
   would stop an honest node whose wallet holds exactly the reserve. This is a mitigation: the node
   can still make the watchtower spend its half on real claims, and no stateless rule can tell those
   from necessary ones. The [fee reserve](fee-reserve.md) came later, and closes this.
5. **A sweep could pay half of our balance as its fee.** An output that only we can spend has no
   deadline, so it now has the feerate cap too: 66,375 sat instead of 2,500,000 in the test.
   The cap is per input, because cheap inputs would otherwise add weight and raise it.

## A wrong test

The first version of the lagging-voter attack wiped a voter that had voted for the fulfilment. It
stole the forward whenever that voter's four reports came from the two colluders and the two lagging
voters. That is not a defect: a wiped voter counts as rolled back, so the test had K faulty voters.
It shows that the bound of K-1 is tight.
