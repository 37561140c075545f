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
| the history, until no penalty is possible | revoke a confirmed commitment after the voters have checked its history | stolen |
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
   incoming HTLC with their hash. That still failed once the voters had deleted the history, so they
   are now also read from the spends of outputs that no record explains.
4. **The node could empty the wallet:** all but the anchor reserve into a channel, and the reserve
   into the fee of an anchor spend. HTLC transactions have no fee of their own, so the watchtower
   could not confirm one. The node must now leave half of the reserve as change. Requiring all of it
   would stop an honest node whose wallet holds exactly the reserve. This is a mitigation: the node
   can still make the watchtower spend its half on real claims, and no stateless rule can tell those
   from necessary ones. The [fee reserve](fee-reserve.md) came later, and closes this.
5. **A sweep could pay half of our balance as its fee.** An output that only we can spend has no
   deadline, so it now has the feerate cap too: 66,375 sat instead of 2,500,000 in the test.
   The cap is per input, because cheap inputs would otherwise add weight and raise it.

## A theft in one run of the suite

`claim_forward_after_revoking_confirmed_commitment` lost 1,000,266 sat once, on a loaded machine, and
then passed 22 times alone. The watchtower's last line was "voter 1 does not respond".

**Wrong guesses.** That line suggested a lagging voter or a timeout, and delayed certificates, stored
steps and the history copy had all just changed. None was involved. Voter 1 is a colluder that never
answers, and the query returned only the error of the last voter that it asked. It now names each.

**Cause.** A voter deleted a history once an unrevoked commitment had 100 confirmations, and from then
on dropped new entries. The attack mines 150 blocks and only then revokes that commitment. The voters
certified the revocation, allowed the fail-back, and stored no secret. Deletion runs every 2 s, and the
test usually revoked before the next run. With real blocks the deletion always comes first, so the
usual pass was the accident. Release 0.1.0 has the same rule.

`revoke_confirmed_commitment_after_history_check` waits until the voters have deleted the history of a
channel that closed later, and keeps the watchtower from seeing the secret in a pending step. On the old
code it lost 1,000,408 sat, with the same last line. The first test is unchanged.

| Option | Result |
|---|---|
| Refuse steps once the funding output is spent | Rejected: the check can turn false, and would split votes. |
| Treat every commitment of the peer as a breach | Rejected: the history would stay until the peer spends the output of its own sweep. |
| Store entries again after a deletion | Rejected: the penalty also needs the HTLC records, which are older. |
| Keep the history until the commitment and the spend of each HTLC are older than the contest delay | Chosen. After that no penalty is possible, and `check_unclaimed` refuses the fail-back of a claimed forward. |

Reading the same path for waits that outlast a deadline found two more defects.

- **The resolver made the same assumption.** It dropped a channel for good at 100 confirmations. A
  watchtower that was cut off from the voters took a breach for an unrevoked commitment, and ignored
  the newer record that arrived within the contest delay. `hostile_node::stale_record` failed on the old
  code. The resolver now watches such a commitment for the contest delay.
- **A liar could hold a history query open.** Each voter was asked once, and the query ended only with
  the last of them. If the honest voters failed, as in a short outage, a liar could answer the HTLC scan
  one empty entry at a time, and no further pass ran on that channel. A voter that fails is now asked
  again each second. Only a unit test covers this.

None of the three explains the [one unpunished breach of 2,000](on-chain-resolution.md#what-went-wrong).
There the node took the commitment for an unrevoked one, and never asked for its secret; the first two
defects also need 100 blocks between the breach and the revocation's arrival. Its cause stays unconfirmed.

## A wrong test

The first version of the lagging-voter attack wiped a voter that had voted for the fulfilment. It
stole the forward whenever that voter's four reports came from the two colluders and the two lagging
voters. That is not a defect: a wiped voter counts as rolled back, so the test had K faulty voters.
It shows that the bound of K-1 is tight.
