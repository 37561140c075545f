# A fixture that can be resumed

## Problem

`fixtures/format-1` has one voter's store. Tests could decode it, but not run the cluster on it, so nothing
showed that an upgraded cluster still signs, revokes and closes.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The peers | Replay their inputs, or save their state | Saved. A replay depends on how inputs were batched. |
| The ledger | Import blocks, or mine the same transactions again | Mined again: no store of that release has a block hash. The faucet is spent afterwards, so the fixture has its deposits in advance. |
| The mempool | Keep it or drop it | Dropped, so that the new release must sign the commitment and the funding transaction again. |
| The recovery plan | In the same snapshot, or a second | A second one: frozen devices cannot run traffic. |
| Approvals | The default day, or 10 s | 10 s. With a day, the tests would have run other code from the next day on. |
| Size | | A clean restart before the last forwards empties the journals: 1.9 MB, 320 KB compressed. |

In a trial run, the killed device had 61 journal rows, and its history lacked the last eight secrets of one
channel. A wrong guess: that every device has the charge of the payment. Only the two that signed it do.
