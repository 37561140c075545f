"""Follows outputs through the recorded blocks."""

from record import Outpoint, Record, Transaction

# Smaller HTLCs have no budget, and their outputs may not be worth their fees (docs/on-chain.md).
MIN_BUDGETED_SAT = 6_000
ANCHOR_SCRIPT = bytes.fromhex("51024e73")


class Ledger:
    def __init__(self, record: Record) -> None:
        self.transactions = {transaction.txid: transaction for transaction in record.transactions}
        self.spends: dict[Outpoint, tuple[Transaction, int]] = {
            outpoint: (transaction, index)
            for transaction in record.transactions
            for index, outpoint in enumerate(transaction.outpoints)
        }
        self.height = record.transactions[-1].height
        self.scripts = {name: bytes.fromhex(script) for name, script in record.start["scripts"].items()}
        # The set-up pays the fee outputs in the first transaction with an output of 8,000 sat.
        outputs = (output for transaction in record.transactions for output in transaction.outputs)
        fee_script = next(script for value_sat, script in outputs if value_sat == 8_000)
        self.reserve_scripts = {self.scripts["pool"], fee_script}
        # The first output of an anchor spend is the change of its first fee output.
        for transaction in record.transactions:
            if {fee_script, ANCHOR_SCRIPT} <= {self.get_script(outpoint) for outpoint in transaction.outpoints}:
                self.reserve_scripts.add(transaction.outputs[0][1])
        self.reserve_scripts.discard(self.scripts["wallet"])
        self.own_scripts = {self.scripts["wallet"], self.scripts["destination"], *self.reserve_scripts}

    def get_script(self, outpoint: Outpoint) -> bytes:
        transaction = self.transactions.get(outpoint[0])
        return transaction.outputs[outpoint[1]][1] if transaction else b""

    def get_spend(self, outpoint: Outpoint) -> Transaction | None:
        return self.spends[outpoint][0] if outpoint in self.spends else None

    def get_foreign_sat(self, transaction: Transaction, index: int) -> int:
        """Returns the value of an output, or 0 if it or the transaction that sweeps it pays us."""
        value_sat, script = transaction.outputs[index]
        if script in self.own_scripts:
            return 0
        if (transaction.txid, index) not in self.spends:
            return value_sat
        claim, input_index = self.spends[transaction.txid, index]
        # An HTLC transaction passes the whole value to the output with its input's index.
        if input_index < len(claim.outputs) and claim.outputs[input_index][0] == value_sat:
            return self.get_foreign_sat(claim, input_index)
        return 0 if any(script in self.own_scripts for _, script in claim.outputs) else value_sat

    def list_foreign_sat(self, close: Transaction) -> list[int]:
        values_sat = (self.get_foreign_sat(close, index) for index in range(len(close.outputs)))
        return [value_sat for value_sat in values_sat if value_sat >= MIN_BUDGETED_SAT]

    def get_balance_sat(self, scripts: set[bytes], height: int) -> int:
        return sum(
            value_sat
            for transaction in self.transactions.values()
            for index, (value_sat, script) in enumerate(transaction.outputs)
            if script in scripts and transaction.height <= height
            if not (spend := self.get_spend((transaction.txid, index))) or spend.height > height
        )
