//! Real voter cores in this process, each over a disk in memory.

use std::sync::Arc;

use bitcoin::constants::ChainHash;
use lnquorum_crypto::{
    DeviceSet, GroupCommitments, GroupKeys, IdentityKey, KeyLabel, PublicIdentity, SharedKey,
    Threshold, generate_local_group_keys, hash_tagged,
};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    AdminOperation, Approval, Cluster, ConnectionEpoch, Context, Limits, Manifest, Progress,
    Proposal, RecordReader, RecordedVote, Reply, Request, Response, Roster, Settings, StoredRecord,
    Vote, Voter, VoterIndex, VoterKeys,
};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::{Ballot, Colluder, Coordinator, Disk, PreparedStep, ScriptError, VoterLinks};
use crate::ledger::Ledger;

/// Every secret of a cluster, derived from a seed.
#[derive(Clone)]
pub struct ClusterKeys {
    /// The validated manifest.
    pub cluster: Arc<Cluster>,
    /// The voters' identities, devices first.
    pub identities: Vec<IdentityKey>,
    /// The devices' group keys.
    pub group_keys: Vec<GroupKeys>,
    /// The node's identity.
    pub node: IdentityKey,
    /// The watchtower's identity.
    pub watchtower: IdentityKey,
}

impl ClusterKeys {
    /// The Unix time of in-process voters.
    pub const NOW_S: u64 = 1_800_000_000;

    /// Runs key generation for `k`-of-`n` devices and `witness_count` witnesses.
    pub fn generate(
        (k, n, witness_count): (u8, u8, u8),
        limits: Limits,
        seed: u64,
    ) -> Result<Self, ScriptError> {
        let mut rng = StdRng::seed_from_u64(seed);
        let threshold = Threshold::new(k, n).map_err(ScriptError::from_reason)?;
        let [node, watchtower] = [(); 2].map(|()| IdentityKey::generate(&mut rng));
        let identities: Vec<_> = (0..n + witness_count)
            .map(|_| IdentityKey::generate(&mut rng))
            .collect();
        let roster = Roster {
            checkpoint: None,
            forbids_merged_steps: false,
            chain_hash: ChainHash::REGTEST.to_bytes(),
            threshold,
            voters: identities
                .iter()
                .map(IdentityKey::public_identity)
                .collect(),
        };
        let devices = &identities[..n.into()];
        let group_keys = generate_local_group_keys(
            threshold,
            &hash_tagged("lnquorum/roster/v1", &roster),
            devices,
            &mut rng,
        )?;
        let commitments: Vec<_> = group_keys
            .iter()
            .map(GroupKeys::compute_commitments)
            .collect();
        let wallet_points: Vec<_> = (group_keys.iter())
            .map(|keys| keys.compute_share_point(KeyLabel::Wallet))
            .collect();
        let manifest = Manifest {
            roster,
            group_commitments: GroupCommitments::merge_all(threshold, &commitments)?,
            lineage: None,
            wallet_key: SharedKey::from_share_points(threshold, &wallet_points)?,
            settings: Settings {
                version: 0,
                node_key: node.public_identity(),
                watchtower_keys: vec![watchtower.public_identity()],
                operator_keys: Vec::new(),
                withdrawal_scripts: Vec::new(),
                suspended: false,
                limits,
            },
        };
        Ok(Self {
            cluster: Arc::new(Cluster::new(manifest).map_err(ScriptError::from_reason)?),
            identities,
            group_keys,
            node,
            watchtower,
        })
    }

    /// Sets [`Roster::forbids_merged_steps`], as set-up does for N ≥ 2K.
    #[must_use]
    pub fn forbid_merged_steps(mut self) -> Self {
        let mut manifest = self.cluster.manifest().clone();
        manifest.roster.forbids_merged_steps = true;
        self.cluster = Arc::new(Cluster::new(manifest).expect("the manifest was validated"));
        self
    }

    /// Returns a copy of one voter's secrets.
    pub fn get_voter_keys(&self, voter: VoterIndex) -> VoterKeys {
        VoterKeys {
            identity: self.identities[usize::from(voter)].clone(),
            group_keys: self.group_keys.get(usize::from(voter)).cloned(),
        }
    }

    /// Hands one voter's secrets to the adversary.
    pub fn create_colluder(&self, voter: VoterIndex) -> Result<Colluder, ScriptError> {
        Colluder::new(self.cluster.clone(), self.get_voter_keys(voter))
    }

    /// Approves `admin_operation` on the consoles of the first K devices.
    pub fn approve_admin_operation(
        &self,
        admin_operation: AdminOperation,
        expires_at_s: u64,
    ) -> Approval {
        let devices = (0..self.cluster.threshold().k()).collect();
        self.approve_admin_operation_on(devices, admin_operation, expires_at_s)
    }

    /// Approves `admin_operation` on the consoles of `devices`.
    pub fn approve_admin_operation_on(
        &self,
        devices: DeviceSet,
        admin_operation: AdminOperation,
        expires_at_s: u64,
    ) -> Approval {
        let proposal = Proposal {
            expires_at_s,
            admin_operation,
        };
        let digest = self.cluster.hash_statement(&proposal);
        let votes = devices.iter().map(|voter| Vote {
            voter,
            attestation: self.identities[usize::from(voter)].attest(&digest),
        });
        Approval {
            votes: votes.collect(),
            proposal,
        }
    }
}

/// One voter's core and disk.
pub struct VoterHost {
    /// The running state machine.
    pub core: Voter,
    /// The durable records. Replace it before [`VoterHost::reboot`] for a rollback or a wipe.
    pub disk: Disk,
    /// While set, the voter is unreachable.
    pub is_down: bool,
    /// The Unix time.
    pub now_s: u64,
    /// The voter's view of the ledger.
    pub ledger: Arc<dyn LedgerView>,
    /// The epoch of the connection of the next requests. Processes that share it are not fenced.
    pub connection_epoch: Arc<ConnectionEpoch>,
    keys: VoterKeys,
    rng: StdRng,
}

impl VoterHost {
    /// Starts a voter with the disk that set-up leaves.
    pub fn new(
        keys: &ClusterKeys,
        voter: VoterIndex,
        ledger: Arc<dyn LedgerView>,
        seed: u64,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(seed ^ (u64::from(voter) + 1) << 56);
        let mut host = Self {
            core: create_core(&keys.get_voter_keys(voter), &keys.cluster, &mut rng),
            disk: Disk::default(),
            is_down: false,
            now_s: ClusterKeys::NOW_S,
            ledger,
            connection_epoch: Arc::default(),
            keys: keys.get_voter_keys(voter),
            rng,
        };
        (host.disk.records).extend([StoredRecord::LostState(false).encode()]);
        host.load_records();
        host
    }

    /// Drops all memory and loads the disk. The voter then needs reports.
    pub fn reboot(&mut self) {
        self.core = create_core(&self.keys, self.core.cluster(), &mut self.rng);
        self.load_records();
        self.is_down = false;
    }

    /// Ends a rotation to `keys`. A replacement has no records. Call [`Self::reboot`] afterward.
    pub fn install_keys(&mut self, keys: &ClusterKeys, is_replaced: bool) {
        if is_replaced {
            self.disk = Disk::default();
        } else {
            self.core = create_core(&self.keys, self.core.cluster(), &mut self.rng);
            self.load_records();
            self.core.discard_old_votes();
            self.disk.apply_writes(self.core.take_writes());
        }
        self.keys = keys.get_voter_keys(self.core.index());
        self.core = create_core(&self.keys, &keys.cluster, &mut self.rng);
    }

    /// Evicts every idle state that the disk has, and returns whether there was one.
    pub fn evict_idle_states(&mut self) -> bool {
        (self.core).set_record_reader(Box::new(DiskReader(self.disk.records.clone())));
        self.core.limit_resident_states(0);
        self.core.evict_idle_states()
    }

    fn load_records(&self) {
        for value in self.disk.records.values() {
            self.core
                .load_record(value)
                .expect("the core encoded this record");
        }
    }

    /// Serves `request` in memory. The reply may leave only after the next sync.
    pub fn handle_request(&mut self, sender: PublicIdentity, request: Request) -> Reply {
        match self.start_request(sender, request) {
            Progress::Finished(reply) => reply,
            Progress::Recorded(vote) => self.finish_vote(sender, vote),
        }
    }

    /// Serves `request`, but stops once a vote is recorded.
    pub fn start_request(&mut self, sender: PublicIdentity, request: Request) -> Progress {
        if let Request::History(history_request) = &request {
            let response = match self.core.authorize_request(&sender, &request) {
                Ok(()) => Response::History(self.disk.serve_history(history_request)),
                Err(refusal) => Response::Refused(refusal),
            };
            return Reply::from(response).into();
        }
        self.with_context(sender, |core, context| core.start_request(request, context))
    }

    /// Runs the curve operations of `vote`.
    pub fn finish_vote(&mut self, sender: PublicIdentity, vote: RecordedVote) -> Reply {
        self.with_context(sender, |core, context| core.finish_vote(vote, context))
    }

    fn with_context<T>(
        &mut self,
        sender: PublicIdentity,
        serve: impl FnOnce(&Voter, &mut Context) -> T,
    ) -> T {
        let mut context = Context {
            sender,
            connection_epoch: &self.connection_epoch,
            now_s: self.now_s,
            ledger: &*self.ledger,
            rng: &mut self.rng,
        };
        serve(&self.core, &mut context)
    }

    /// Serves `request`, syncs, and releases the response.
    pub fn call(&mut self, sender: PublicIdentity, request: Request) -> Option<Response> {
        if self.is_down {
            return None;
        }
        let reply = self.handle_request(sender, request);
        let proof = self.disk.apply_writes(self.core.take_writes());
        self.core.release_replies(vec![reply], proof).pop()
    }
}

/// Reads a copy of [`Disk::records`].
#[derive(Default)]
pub struct DiskReader(pub std::collections::BTreeMap<Vec<u8>, Vec<u8>>);

impl RecordReader for DiskReader {
    fn read_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).cloned()
    }

    fn read_retired_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.read_value(key)
    }
}

fn create_core(keys: &VoterKeys, cluster: &Arc<Cluster>, rng: &mut StdRng) -> Voter {
    let keys = VoterKeys {
        identity: keys.identity.clone(),
        group_keys: keys.group_keys.clone(),
    };
    Voter::new(keys, cluster.clone(), rng).expect("the keys come from the cluster's own generation")
}

/// All voters of a cluster and their ledger.
pub struct InProcessCluster {
    /// The secrets.
    pub keys: ClusterKeys,
    /// The ledger that all voters see.
    pub ledger: Ledger,
    /// The voters, devices first.
    pub hosts: Arc<Vec<Mutex<VoterHost>>>,
}

impl InProcessCluster {
    /// Fills the fee reserve, starts every voter, and relays the reports that they wait for.
    pub fn start(keys: ClusterKeys) -> Self {
        let ledger = Ledger::new_deterministic();
        let reserve_outputs = crate::cluster::build_reserve_outputs(&keys.cluster);
        if !reserve_outputs.is_empty() {
            ledger
                .fund(&reserve_outputs)
                .expect("the faucet of a new ledger has the funds");
            ledger.mine(keys.cluster.manifest().settings.limits.confirmation_depth);
        }
        let hosts = (0..keys.identities.len() as u8)
            .map(|voter| Mutex::new(VoterHost::new(&keys, voter, Arc::new(ledger.clone()), 0)));
        let cluster = Self {
            hosts: Arc::new(hosts.collect()),
            keys,
            ledger,
        };
        cluster.connect_node().relay_reports();
        cluster
    }

    /// Returns the votes of all voters on `step`, without their checks.
    pub fn forge_votes(&self, step: &PreparedStep) -> Result<Ballot, ScriptError> {
        let mut ballot = Ballot::default();
        for voter in 0..self.hosts.len() as u8 {
            let vote = self
                .keys
                .create_colluder(voter)?
                .vote_on_step(step.signed.step.header);
            ballot.votes.insert(voter, vote);
        }
        Ok(ballot)
    }

    /// Returns a coordinator with the node's key.
    pub fn connect_node(&self) -> Coordinator {
        self.connect(self.keys.node.clone())
    }

    /// Returns a coordinator with `identity`.
    pub fn connect(&self, identity: IdentityKey) -> Coordinator {
        let links = InProcessLinks {
            hosts: self.hosts.clone(),
            sender: identity.public_identity(),
        };
        Coordinator::new(self.keys.cluster.clone(), identity, links, 0)
    }
}

/// Direct calls to the voters of an [`InProcessCluster`].
pub struct InProcessLinks {
    hosts: Arc<Vec<Mutex<VoterHost>>>,
    sender: PublicIdentity,
}

impl VoterLinks for InProcessLinks {
    fn call(&mut self, voter: VoterIndex, request: Request) -> Option<Response> {
        self.hosts[usize::from(voter)]
            .lock()
            .call(self.sender, request)
    }
}
