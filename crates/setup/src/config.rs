//! `config.toml`. It holds addresses and resources; policy is in the manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU8, NonZeroU16, NonZeroU32};

use lnquorum_ledger::RpcConfig;
use serde::{Deserialize, Serialize};

use crate::Name;

/// The other half of a device's capacity is for the nonces of the recent demand.
const MAX_NONCE_POOL_SIZE: usize = lnquorum_protocol::NONCE_POOL_CAPACITY / 2;

/// The configuration of a device or a witness.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VoterConfig {
    /// Where coordinators connect.
    pub listen: Option<SocketAddr>,
    /// `host:port` of each coordinator that this voter dials, as a voter behind NAT must.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dial: Vec<String>,
    /// Where Prometheus scrapes `/metrics`, without authentication.
    pub metrics_listen: Option<SocketAddr>,
    /// Threads that validate and sign. The default is the core count, from 2 to 8.
    pub worker_count: Option<NonZeroU8>,
    /// Keep only this many peer secrets of each channel, dropping older ones once K other voters
    /// have signed that they store them. It saves 33 bytes a secret on a phone or a hardware
    /// signer. It is off by default because this disk then no longer suffices to punish an old
    /// breach; see `journal/secret-layout.md`.
    pub recent_history_count: Option<u64>,
    /// Whether the voter has no bitcoind, and verifies the watchtowers' blocks instead. It is off by
    /// default because funds then depend on proof of work; see `journal/light-voters.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub light: bool,
    /// Whether coordinators send this voter almost nothing while all others are healthy, which saves a
    /// phone over 100 GB a day. It is off by default because the voter then counts as one of the K-1
    /// failures; see `journal/dormant-voters.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dormant: bool,
    /// The voter's own bitcoind, unless it is `light`.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub ledger: RpcConfig,
}

/// The configuration of a node, a watchtower or an operator's tools.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// Where voters that dial out connect.
    pub listen: Option<SocketAddr>,
    /// Where Prometheus scrapes `/metrics`, without authentication.
    pub metrics_listen: Option<SocketAddr>,
    /// The coordinator's bitcoind.
    pub ledger: RpcConfig,
    /// `host:port` of each voter that listens.
    #[serde(default)]
    pub voters: BTreeMap<Name, String>,
    /// The addresses of the reference node.
    pub node: Option<NodeConfig>,
    /// The link to the second host of the node or the gateway. A lone host has none.
    pub failover: Option<FailoverConfig>,
}

/// The link between the two hosts that have the node's key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FailoverConfig {
    /// Where the other host connects.
    pub listen: SocketAddr,
    /// `host:port` of the other host's `listen`.
    pub other_host: String,
    /// The standby takes over once an update quorum has seen no progress for this long. It must exceed
    /// the response time of that quorum's voters.
    #[serde(default = "FailoverConfig::get_min_timeout_ms")]
    pub timeout_ms: u32,
    /// A host whose syncs take longer than this for a second hands over.
    #[serde(default = "FailoverConfig::get_default_max_sync_ms")]
    pub max_sync_ms: u32,
}

impl FailoverConfig {
    /// Returns a configuration with the default timeouts.
    pub fn new(listen: SocketAddr, other_host: String) -> Self {
        Self {
            listen,
            other_host,
            timeout_ms: Self::get_min_timeout_ms(),
            max_sync_ms: Self::get_default_max_sync_ms(),
        }
    }

    /// The default too. The active process needs as long to notice a silent voter.
    fn get_min_timeout_ms() -> u32 {
        750
    }

    fn get_default_max_sync_ms() -> u32 {
        200
    }

    fn validate(&self) -> Result<(), String> {
        parse_port(&self.other_host).map_err(|reason| format!("failover.other_host: {reason}"))?;
        for (name, value, minimum) in [
            ("timeout_ms", self.timeout_ms, Self::get_min_timeout_ms()),
            ("max_sync_ms", self.max_sync_ms, 1),
        ] {
            if value < minimum {
                return Err(format!(
                    "failover.{name}: expected at least {minimum}, got {value}"
                ));
            }
        }
        Ok(())
    }
}

/// The addresses of the reference node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Where channel peers connect.
    pub peer_listen: SocketAddr,
    /// Where the command-line tools connect.
    pub control_listen: SocketAddr,
    /// The bounds on the node's resources.
    #[serde(default)]
    pub limits: NodeLimits,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            peer_listen: (Ipv4Addr::UNSPECIFIED, 9735).into(),
            control_listen: (Ipv4Addr::LOCALHOST, 9738).into(),
            limits: NodeLimits::default(),
        }
    }
}

/// The bounds on the reference node's resources.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeLimits {
    /// The unused key slots to keep, which open channels while a device is down. A refill needs
    /// all N devices.
    pub slot_pool_size: usize,
    /// The nonces to fetch ahead from each device, besides those for the recent demand. The default
    /// covers two commitments with 966 HTLCs.
    pub nonce_pool_size: usize,
    /// The most peer connections.
    pub max_connection_count: usize,
    /// A peer that sends no message for half of this gets a `ping`, and then is disconnected.
    pub peer_idle_timeout_ms: NonZeroU32,
    /// The most key slots that peers' `open_channel` messages may use up in an hour.
    pub max_reservations_per_hour: u32,
    /// New forwards, payments and channels are refused while this many steps are in flight.
    pub max_in_flight_step_count: usize,
    /// New forwards and payments are refused while many steps are in flight and take longer than
    /// this on average. New HTLCs overtake those that wait this long for admission. It must exceed the
    /// round trip and sync of the slowest needed voter.
    pub max_mean_step_ms: u64,
    /// How long a step waits, beyond the peer's measured round trip, for a message that the peer
    /// owes and that could share the step. With 0 it never waits.
    pub merge_timeout_ms: u64,
    /// The most HTLCs that the peer of a new channel may offer at a time. Each adds 43 vB to the
    /// commitment that we pay for to claim any of them.
    pub max_accepted_htlcs: NonZeroU16,
    /// The least capacity of a channel that a peer opens.
    pub min_channel_sat: u64,
    /// The only peers that may open channels. Without the list, any peer may.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allowed_peers: Option<BTreeSet<NodeId>>,
}

/// The compressed public key of a Lightning node, in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(#[serde(with = "hex")] pub [u8; 33]);

impl Default for NodeLimits {
    fn default() -> Self {
        Self {
            slot_pool_size: 1024,
            nonce_pool_size: 2304,
            max_connection_count: 16_384,
            peer_idle_timeout_ms: const { NonZeroU32::new(120_000).unwrap() },
            max_reservations_per_hour: 5_000,
            max_in_flight_step_count: 8_192,
            max_mean_step_ms: 500,
            merge_timeout_ms: 5,
            max_accepted_htlcs: const { NonZeroU16::new(30).unwrap() },
            min_channel_sat: 10_000,
            allowed_peers: None,
        }
    }
}

/// Returns the port of `address`, which must have the form `host:port`.
pub(crate) fn parse_port(address: &str) -> Result<u16, String> {
    address
        .rsplit_once(':')
        .filter(|(host, _)| !host.is_empty() && !host.contains(['/', ' ']))
        .and_then(|(_, port)| port.parse().ok())
        .ok_or_else(|| format!("expected an address of the form host:port, got {address:?}"))
}

fn is_unset(ledger: &RpcConfig) -> bool {
    *ledger == RpcConfig::default()
}

pub(crate) fn check_ledger_url(ledger: &RpcConfig) -> Result<(), String> {
    for (index, fallback) in ledger.fallbacks.iter().enumerate() {
        if !fallback.url.starts_with("http://") || !fallback.fallbacks.is_empty() {
            return Err(format!(
                "ledger.fallbacks[{index}] needs a url of the form http://host:port, and can have no fallbacks"
            ));
        }
    }
    if ledger.url.starts_with("http://") {
        return Ok(());
    }
    Err("ledger.url must have the form http://host:port".into())
}

impl VoterConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        if self.listen.is_none() && self.dial.is_empty() {
            return Err(
                "set `listen`, `dial` or both: no coordinator could reach this voter".into(),
            );
        }
        for address in &self.dial {
            parse_port(address).map_err(|reason| format!("dial: {reason}"))?;
        }
        match (self.light, is_unset(&self.ledger)) {
            (true, true) => Ok(()),
            (true, false) => Err("a voter with `light = true` has no [ledger] table".into()),
            (false, true) => {
                Err("missing field `ledger`, which only a voter with `light = true` omits".into())
            }
            (false, false) => check_ledger_url(&self.ledger),
        }
    }

    /// Requires that `roster` allows this voter's source of blocks.
    pub(crate) fn check_roster(&self, roster: &crate::RosterFile) -> Result<(), String> {
        if self.light && roster.checkpoint.is_none() {
            return Err(
                "`light = true` needs a roster from `setup roster --allow-light-voters`".into(),
            );
        }
        Ok(())
    }
}

impl CoordinatorConfig {
    pub(crate) fn validate(&self, voter_names: &[Name]) -> Result<(), String> {
        for (name, address) in &self.voters {
            if !voter_names.contains(name) {
                return Err(format!("voters.{name}: the manifest has no such voter"));
            }
            parse_port(address).map_err(|reason| format!("voters.{name}: {reason}"))?;
        }
        if let Some(failover) = &self.failover {
            failover.validate()?;
        }
        if let Some(node) = &self.node
            && node.limits.nonce_pool_size > MAX_NONCE_POOL_SIZE
        {
            return Err(format!(
                "node.limits.nonce_pool_size: expected at most {MAX_NONCE_POOL_SIZE}, got {}",
                node.limits.nonce_pool_size
            ));
        }
        check_ledger_url(&self.ledger)
    }
}
