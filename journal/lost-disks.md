# Lost disks and damaged files

## A voter without its store

All seven voters were restored from key backups. They completed each other's starts with empty reports, showed as
healthy, adopted the states of a node, and signed a commitment that had long been revoked. An empty voter cannot tell
a new cluster from a lost disk, so set-up has to leave a mark.

| Option | Verdict |
|---|---|
| The store's directory is the mark. | No. The first start after the loss creates it, and deleting its files would not count as a loss. |
| `setup keygen` writes the mark. | No. It can be repeated at any time, also after a restore. |
| A record "intact" is required. | No. Stores of formats 1 to 3 lack it, and a crash between the new `FORMAT` and that record would lose a good store. |
| `setup init` writes a first record. A voter without any record stores "lost" with its first commit. | Chosen. `init` runs once for a key, and each crash leaves the safe state. An empty store of an earlier format is marked intact when it is upgraded. |

A lost voter could mark its reports, or refuse them. Refusing needs no change in any reader: the node, a watchtower
and the console all count only answers. But a recovery must read its lost devices, and its client relays reports like
any other. Without witnesses, two reports complete a start, so three lost devices would have made each other intact.
So the reports that a recovery gets are marked too.

## Recovery from the keys alone

With three restored devices, a recovery reported success with 13M of 33M sat: it knew no channel. Our `to_remote`
output depends only on a slot's `payment_basepoint`, which K devices' share points give.

| Question | Options | Choice |
|---|---|---|
| Which slots? | A gap limit, as wallets have; all up to `max_slot_count`. | All. Peers can use up any number of slots, and open channels and swept outputs leave no such script in the UTXO set, so no gap is safe. The first batch is small, so that most funds move early. |
| Which points? | `GetSlotPoints`; a new request. | `GetPaymentPoints`. The old one computes nine points a slot and attests each slot. |
| Who checks the key? | The device, from K attested share points; nobody. | Nobody. The signature commits to the script, so a wrong key gives an invalid transaction, which pays the wallet anyway. Only the coordinator of a recovery may ask. |
| How is a peer asked? | `error`; `channel_reestablish` with `next_commitment_number` 0. | Both. lnd's `ChanSyncMsg` sends that 0 for a restored channel, with a nonce on a taproot channel. The peer's own nonces are echoed, because nothing is signed. |

## Approvals during an outage

`propose` required a close quorum that it reaches itself. A voter that dials out is never among those, so it used up
one of the two tolerated failures. Relaying through the node would fail when the node is the problem. A proposal only
needs the latest settings, and any M - close + 1 voters include one that has them. If that one lies, the proposal
names a used version, which consoles and voters refuse. Freeing an expired version still takes a close quorum.

## The alert for a compromised node

The first guess was that a voter behind a network partition refuses steps. Two runs of 16 s with five partitions each,
at 40 and 300 updates/s, gave no policy refusal. Two other causes did reproduce: a device that is cut off from its
bitcoind refuses a new channel under `funding_confirmed`, and a request for outputs that arrives after a later step was
refused under `commitment_order`. The second is now `Superseded`. Sign checks have their own counter, whose alert
needs K voters.

## Damaged files

The test lists the directories of a cluster that has run, once as a crash and once as a clean stop leaves them, and
damages each file in nine ways. It calls the product's readers in its own process, and takes 15 to 21 s in a debug
build on a loaded machine. A file without a reader fails it, because an unread file would pass every case.

It found no wrong content, and three kinds of error that named no file: lost commits, a wrong `control.token` and the
gateway's credentials. For lost commits the store cannot know which of its three databases had them, and names all.

An old `data/payments`, `approvals.bin` or `fee-budget.db` is valid by itself, so only something outside it can reveal it.

| Option | Verdict |
|---|---|
| The voters count the commits. | No. It adds a round to each payment, and a console works offline. |
| A start closes all open invoices. | No. Every restart would fail honest payers. |
| A watermark beside the file. | Chosen. It costs a payment one unsynced write. A rollback of the whole directory stays undetected. |

The payment store's revision is its highest key, because concurrent commits could overwrite one value out of order.
A missing payment store and an old fee budget are only logged: stopping either process would cost more than they do.

Of 73 variants of `config.toml` and the limits file, as editors and people write them, none was misread.
