# Who pays on-chain fees

## Problem

Five losses were reproduced under the default limits.

| Loss | Amount | Cause |
|---|---|---|
| The node spends anchors of full channels at the cap. | 20,999,340 of the wallet's 21,100,000 sat | A route of 1 msat made a 21,000,000 sat HTLC count as stake. |
| A watchtower closes a channel that holds nothing of ours. | 1,035,457 sat | Its stake was all HTLCs. |
| The node pins our HTLC transaction with 16 inputs. | 1,077,876 sat | The replacement's cap was below the pin's fee. |
| Our older commitment gets no anchor spend. | 1,001,375 sat | One path served our newest commitment, another the peer's. |
| 125 small deposits become the inputs of our claim. | 300,000 sat | The wallet paid first, with up to 128 inputs. |

At 20 sat/vB the node also accepted 30 forwards of 5,000 sat, paid 30,136 sat for the close, and abandoned all of them.

## Options

The rejected options were judged by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| The node's claims | Lower caps and fewer inputs. Each cap is for one transaction, and a peer opens any number of channels. A second input also lets the node withdraw its claim by a double spend. | One input that pays its own fee, at twice the device's estimate. |
| Authority for an anchor spend | A close certificate for each version. One device can be its only holder. | The commitment itself. A signature commits to the outpoint and its script, so it is valid only if that commitment was signed. |
| The part of the reserve that backs nothing | The balance above `fee_reserve_sat`: an exact deposit would pay for no close. The allowance table: allowances ahead of the traffic inflate it, and it can grow before the fee confirms. | The HTLCs in the records, and 75% of the balance for forwards that they lack. Three fees of 20% on 125% of the balance are that 75%. |
| The floor of anchor spends | 25% of `fee_reserve_sat`. Allowances follow the balance, so a reserve below it would back forwards and pay for none of their closes. | 25% of the balance before the day's fees. |
| The daily cap | Charges in the allowance table, which only the node can write. Reading the ledger, where the index cannot tell change from deposits. | A table in each watchtower's memory. The adversary cannot restart that process. |
| Fee inputs | Four inputs at any fee. They buy about 60% of the feerate at the cap, and then nothing replaces them. | Up to four while the fee is at most half of the cap. |
| An incoming HTLC as stake | Any with a preimage: the node hands in the preimage after the expiry, at no risk. None after the expiry: a fee spike would end the claim against a peer that is offline. | Those whose preimage this process had two blocks before the expiry. A recovery counts all. |
| Small forwards | A vote rule with a fixed amount, which is right at one feerate only. A check in the node alone, which binds neither a gateway's caller nor a hostile node. | The node's check, and a sign rule at two thirds of its threshold. That is about where a batch of 12 stops paying. |

## What went wrong

- The first run of the 16-input test lost 61,706 sat. The watchtower started with a close request, its view had not
  found the confirmed commitment yet, and it spent that commitment's anchor. It now asks the ledger for the anchor first.
- With the reserve first, escalation aimed at the reserve's cap of 20%. The sixth cycle of a replacement cycling attack
  then cost the peer 24,301 sat, and the test requires 30,000. Every source now aims at the full cap.
- The first stake compared each offer with the balance less the small offers. Replaced versions can hold any number
  of those, which would have hidden a large forward. This was found by reading.
- The mutation `anchor_stake_of_all_htlcs` first survived. The test's reserve had one output, which a close without a
  deadline does not get near an expiry, so the test passed whatever the stake was. It now has two.

## What remains

- The bound on small forwards uses the cap of 50%, but only 20% is guaranteed. That threshold would be 1,405 f sat at
  f sat/vB, and would limit forwards of 1,000 sat even at 1 sat/vB.
- At 100 sat/vB the default limit refuses every forward from 25,001 to 56,199 sat.
- A hostile node can fill a commitment with 966 HTLCs, so that its anchor spend costs more than a forward's share.
- Devices cannot check the stake, so a stolen watchtower key can still waste fees up to the caps.
- Whole-system seeds no longer run with the node as the only defender.
