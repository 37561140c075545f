//! The confirmed transactions, indexed.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Script, ScriptBuf, Transaction, TxIn, TxOut, Txid};

#[derive(Default)]
pub(crate) struct Chain {
    /// Each transaction with the height of its block.
    transactions: BTreeMap<Txid, (Transaction, u32)>,
    spenders: BTreeMap<OutPoint, Txid>,
}

impl FromIterator<(Transaction, u32)> for Chain {
    fn from_iter<I: IntoIterator<Item = (Transaction, u32)>>(transactions: I) -> Self {
        let mut chain = Self::default();
        for (transaction, height) in transactions {
            let txid = transaction.compute_txid();
            let outpoints = transaction.input.iter().map(|input| input.previous_output);
            (chain.spenders).extend(outpoints.map(|outpoint| (outpoint, txid)));
            chain.transactions.insert(txid, (transaction, height));
        }
        chain
    }
}

impl Chain {
    pub fn get_transaction(&self, txid: Txid) -> Option<&Transaction> {
        Some(&self.transactions.get(&txid)?.0)
    }

    pub fn get_height(&self, txid: Txid) -> Option<u32> {
        Some(self.transactions.get(&txid)?.1)
    }

    pub fn get_output(&self, outpoint: OutPoint) -> Option<&TxOut> {
        (self.get_transaction(outpoint.txid)?.output).get(outpoint.vout as usize)
    }

    /// Returns the transaction that spends `outpoint`, with its height.
    pub fn find_spend(&self, outpoint: OutPoint) -> Option<&(Transaction, u32)> {
        self.transactions.get(self.spenders.get(&outpoint)?)
    }

    pub fn find_spending_input(&self, outpoint: OutPoint) -> Option<&TxIn> {
        let (transaction, _) = self.find_spend(outpoint)?;
        (transaction.input.iter()).find(|input| input.previous_output == outpoint)
    }

    /// Lists every output, with its height.
    pub fn list_outputs(&self) -> impl Iterator<Item = (OutPoint, &TxOut, u32)> {
        (self.transactions.iter()).flat_map(|(&txid, (transaction, height))| {
            let outputs = (0..).zip(&transaction.output);
            outputs.map(move |(vout, output)| (OutPoint { txid, vout }, output, *height))
        })
    }

    /// Returns the total that `script` has ever received.
    pub fn sum_received_sat(&self, script: &Script) -> u64 {
        (self.list_outputs())
            .filter(|(_, output, _)| output.script_pubkey == *script)
            .map(|(_, output, _)| output.value.to_sat())
            .sum()
    }

    /// Returns the total of the outputs of `scripts` that are unspent after the block at `height`.
    pub fn compute_balance_sat(&self, scripts: &[ScriptBuf], height: u32) -> u64 {
        (self.list_outputs())
            .filter(|(outpoint, output, created_height)| {
                let spend = self.find_spend(*outpoint);
                scripts.contains(&output.script_pubkey)
                    && *created_height <= height
                    && spend.is_none_or(|(_, spent_height)| *spent_height > height)
            })
            .map(|(_, output, _)| output.value.to_sat())
            .sum()
    }
}
