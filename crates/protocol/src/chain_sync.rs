//! The messages that bring blocks and index entries to a voter's ledger view.

use std::sync::Arc;

use bitcoin::block::Header;
use bitcoin::{BlockHash, OutPoint};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Attested, Statement, Vote};

/// The most headers in one [`BlockDelivery`].
pub const MAX_HEADER_COUNT: usize = 2000;

/// The most blocks in one [`BlockDelivery`] or [`BlockDemand`], and the longest locator.
pub const MAX_BLOCK_COUNT: usize = 64;

/// The most keys in one [`LedgerRequest::AttestEntries`], and entries in one delivery.
pub const MAX_ENTRY_COUNT: usize = 256;

/// A message takes no further block or entry once it has this size.
pub const TARGET_PAYLOAD_BYTES: usize = 2 << 20;

/// A value in Bitcoin's consensus encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Consensus<T>(pub T);

/// A block and its height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    /// The height.
    pub height: u32,
    /// The hash.
    pub hash: Consensus<BlockHash>,
}

/// What a voter's ledger view needs from a watchtower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerNeeds {
    /// Whether it has no bitcoind, and so needs every new block.
    pub is_light: bool,
    /// Whether it waits for a past block.
    pub needs_blocks: bool,
    /// Whether it has an [`EntryQuery`].
    pub needs_entries: bool,
    /// The challenge under which it needs [`HeightStatement`]s.
    pub challenge: Option<[u8; 32]>,
}

/// A request that the voter's ledger view serves.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum LedgerRequest {
    /// Gives a light voter headers and blocks, and asks for its [`BlockDemand`]. Only a watchtower
    /// or a recovery may, and not the node.
    DeliverBlocks(Arc<BlockDelivery>),
    /// Asks for a [`HeightStatement`] under this challenge.
    AttestHeight([u8; 32]),
    /// Gives a light voter the statements of other voters.
    DeliverHeights(Vec<Attested<HeightStatement>>),
    /// Asks which index entries the voter would adopt.
    GetEntryQuery,
    /// Asks for an [`EntryStatement`] on each key whose history the voter has.
    AttestEntries(Arc<EntryQuery>),
    /// Gives the voter entries to adopt.
    DeliverEntries(Arc<Vec<CertifiedEntry>>),
    /// Asks for the confirmed transaction that spends a funding outpoint.
    GetSpend(Consensus<OutPoint>),
}

/// The answer to a [`LedgerRequest`]. Deliveries of heights and entries get `Recorded`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum LedgerResponse {
    /// To `DeliverBlocks`.
    Demand(BlockDemand),
    /// To `AttestHeight`.
    Height(Attested<HeightStatement>),
    /// To `GetEntryQuery`.
    EntryQuery(Option<EntryQuery>),
    /// To `AttestEntries`.
    Entries(Vec<Attested<EntryStatement>>),
    /// To `GetSpend`: the transaction in its consensus encoding.
    Spend(Option<Vec<u8>>),
}

/// A part of the sender's best chain. The voter verifies all of it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BlockDelivery {
    /// The sender's best block.
    pub tip: Consensus<BlockHash>,
    /// Consecutive headers, at most [`MAX_HEADER_COUNT`].
    pub headers: Vec<Consensus<Header>>,
    /// Blocks with their witnesses, at most [`MAX_BLOCK_COUNT`]. The voter decodes one at a time.
    pub blocks: Vec<Vec<u8>>,
}

/// What a light voter lacks of the sender's chain.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BlockDemand {
    /// If it lacks the header of the sender's tip, some headers that it has, the highest first.
    pub locator: Vec<BlockId>,
    /// The blocks that it needs, the most urgent first.
    pub blocks: Vec<Consensus<BlockHash>>,
}

/// The height of a voter's index after `challenge` was drawn, also if its view is stale.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct HeightStatement {
    /// From [`LedgerNeeds::challenge`].
    pub challenge: [u8; 32],
    /// The height.
    pub height: u32,
}

impl Statement for HeightStatement {
    const TAG: &'static str = "lnquorum/ledger-height/v1";
}

/// A part of an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum EntryKey {
    /// The unspent outputs of all accounts.
    Accounts,
    /// What the blocks from `min_height` on say about a funding outpoint and its descendants.
    Funding {
        /// The outpoint.
        outpoint: Consensus<OutPoint>,
        /// The channel's `min_funding_height`.
        min_height: u32,
    },
}

/// The entries that a view would adopt instead of reading the blocks up to `block`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EntryQuery {
    /// The last block that the entries cover.
    pub block: BlockId,
    /// The entries.
    pub keys: Vec<EntryKey>,
}

/// The content of `key` in the chain that ends with `block`. It stays true forever.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EntryStatement {
    /// The last block.
    pub block: BlockId,
    /// The entry.
    pub key: EntryKey,
    /// The canonical encoding of the entry.
    pub content: Vec<u8>,
}

impl Statement for EntryStatement {
    const TAG: &'static str = "lnquorum/ledger-entry/v1";
}

/// A statement with the signatures of K voters, of which one is honest.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedEntry {
    /// The statement.
    pub statement: EntryStatement,
    /// The signatures, in index order.
    pub votes: Vec<Vote>,
}

impl BlockId {
    /// Creates the id of the block `hash` at `height`.
    pub fn new(height: u32, hash: BlockHash) -> Self {
        let hash = Consensus(hash);
        Self { height, hash }
    }
}

impl<T: bitcoin::consensus::Encodable> BorshSerialize for Consensus<T> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&bitcoin::consensus::serialize(&self.0), writer)
    }
}

impl<T: bitcoin::consensus::Decodable> BorshDeserialize for Consensus<T> {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        (bitcoin::consensus::deserialize(&bytes).map(Self)).map_err(std::io::Error::other)
    }
}
