//! The `[[faults]]` tables of a workload file.

pub use lnquorum_testkit::faulty_voter::LieBehavior;
use serde::Deserialize;

use super::{MAX_DELAY_MS, MAX_TIME_S, Workload, check_range};

const MAX_JAMMING_PEER_COUNT: u32 = 500;

/// One scheduled fault.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "FaultTable")]
pub struct Fault {
    /// Start, from the start of the load.
    pub at_s: f64,
    /// Length; `None` lasts until the end of the load.
    pub duration_s: Option<f64>,
    /// What happens.
    pub kind: FaultKind,
}

/// The effect of a fault.
#[derive(Clone, Debug, PartialEq)]
pub enum FaultKind {
    /// Adds `delay_ms` to the voters' round trip.
    Slow {
        /// The affected voters.
        voters: VoterSelection,
        /// The added delay.
        delay_ms: f64,
    },
    /// SIGKILL, and a restart at the end.
    Crash(VoterSelection),
    /// SIGSTOP, and SIGCONT at the end.
    Pause(VoterSelection),
    /// Silently drops the voters' traffic.
    Partition(VoterSelection),
    /// SIGKILL, erases all but the key backup, and restarts at the end.
    Wipe(VoterSelection),
    /// Restarts the voters from a copy of their disks taken when the load began.
    Rollback(VoterSelection),
    /// Replaces the voters by a rotation, which ends their earlier faults.
    Replace(VoterSelection),
    /// Makes the voters misbehave.
    Lie {
        /// The affected voters.
        voters: VoterSelection,
        /// How they misbehave.
        behavior: LieBehavior,
    },
    /// SIGKILL of the node, and a restart at the end.
    NodeRestart,
    /// Starts a new process on the other of two node directories, and leaves the active one running.
    Failover,
    /// Hits the active node while a standby waits, and restores its host at the end.
    NodeFault(NodeBehavior),
    /// Every peer drops its connection and reconnects at once.
    ReconnectAll,
    /// The node force-closes channels.
    ForceClose {
        /// How many.
        channel_count: u32,
    },
    /// Peers broadcast revoked commitments.
    PeerBreach {
        /// How many.
        channel_count: u32,
    },
    /// New peers offer twice the fee reserve in forwards, and never resolve them.
    Jam {
        /// How many. They are in addition to the workload's peers.
        peer_count: u32,
    },
}

/// What a `node_fault` does to the active node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeBehavior {
    /// SIGKILL, and a restart at the end.
    Crash,
    /// SIGSTOP, and SIGCONT at the end.
    Pause,
    /// Silently drops its traffic with the voters and the other host.
    Partition,
    /// Drops only what it would receive from those.
    OneWayPartition,
    /// Delays each of its durable writes.
    SlowDisk {
        /// The added delay.
        delay_ms: f64,
    },
    /// Once: an operator's `handover`.
    Handover,
}

/// The voters that a fault affects.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct VoterSelection {
    /// Device indexes, from 0.
    pub devices: Vec<u8>,
    /// Witness indexes, from 0.
    pub witnesses: Vec<u8>,
}

impl FaultKind {
    /// Returns the affected voters, if the fault affects voters.
    pub fn get_voters(&self) -> Option<&VoterSelection> {
        match self {
            Self::Slow { voters, .. }
            | Self::Lie { voters, .. }
            | Self::Crash(voters)
            | Self::Pause(voters)
            | Self::Partition(voters)
            | Self::Wipe(voters)
            | Self::Replace(voters)
            | Self::Rollback(voters) => Some(voters),
            _ => None,
        }
    }

    /// Returns whether the fault acts on processes or links, which only a local cluster allows.
    pub fn needs_testbed(&self) -> bool {
        self.get_voters().is_some()
            || matches!(
                self,
                Self::NodeRestart | Self::Failover | Self::NodeFault(_)
            )
    }

    /// Returns how many channels the fault closes.
    pub fn get_closed_channel_count(&self) -> u32 {
        match self {
            Self::ForceClose { channel_count } | Self::PeerBreach { channel_count } => {
                *channel_count
            }
            _ => 0,
        }
    }

    /// Returns whether the fault is a single event, with nothing to undo.
    pub fn is_instantaneous(&self) -> bool {
        matches!(
            self,
            Self::Rollback(_)
                | Self::Failover
                | Self::NodeFault(NodeBehavior::Handover)
                | Self::Replace(_)
                | Self::ReconnectAll
                | Self::ForceClose { .. }
                | Self::PeerBreach { .. }
                | Self::Jam { .. }
        )
    }
}

impl std::fmt::Display for VoterSelection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let devices = self.devices.iter().map(|index| format!("device {index}"));
        let witnesses = self
            .witnesses
            .iter()
            .map(|index| format!("witness {index}"));
        formatter.write_str(&devices.chain(witnesses).collect::<Vec<_>>().join(", "))
    }
}

impl std::fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Slow { voters, delay_ms } => write!(formatter, "{voters} {delay_ms} ms slower"),
            Self::Crash(voters) => write!(formatter, "{voters} killed"),
            Self::Pause(voters) => write!(formatter, "{voters} paused"),
            Self::Partition(voters) => write!(formatter, "{voters} partitioned"),
            Self::Wipe(voters) => write!(formatter, "{voters} wiped"),
            Self::Replace(voters) => write!(formatter, "{voters} replaced"),
            Self::Rollback(voters) => write!(formatter, "{voters} rolled back"),
            Self::Lie { voters, behavior } => write!(formatter, "{voters} lying ({behavior:?})"),
            Self::Jam { peer_count } => write!(formatter, "{peer_count} new peer(s) hold forwards"),
            Self::NodeRestart => write!(formatter, "node killed"),
            Self::Failover => write!(formatter, "failover to the other node"),
            Self::NodeFault(behavior) => formatter.write_str(match behavior {
                NodeBehavior::Crash => "active node killed",
                NodeBehavior::Pause => "active node paused",
                NodeBehavior::Partition => "active node partitioned",
                NodeBehavior::OneWayPartition => "active node can only send",
                NodeBehavior::SlowDisk { .. } => "slow disk on the active node",
                NodeBehavior::Handover => "handover to the standby",
            }),
            Self::ReconnectAll => write!(formatter, "all peers reconnect"),
            Self::ForceClose { channel_count } => {
                write!(formatter, "force close of {channel_count} channel(s)")
            }
            Self::PeerBreach { channel_count } => {
                write!(
                    formatter,
                    "peers broadcast a revoked state on {channel_count} channel(s)"
                )
            }
        }
    }
}

impl Fault {
    /// Returns when the fault ends: infinity if it lasts until the end, `at_s` for a single event.
    pub fn get_end_s(&self) -> f64 {
        match self.kind.is_instantaneous() {
            true => self.at_s,
            false => self.at_s + self.duration_s.unwrap_or(f64::INFINITY),
        }
    }

    pub(super) fn validate_values(&self, workload: &Workload) -> Result<(), String> {
        check_range("at_s", self.at_s, 0.0, workload.duration_s)?;
        check_range(
            "duration_s",
            self.duration_s.unwrap_or(0.0),
            0.0,
            MAX_TIME_S,
        )?;
        for index in self
            .kind
            .get_voters()
            .iter()
            .flat_map(|voters| &voters.devices)
        {
            check_range("devices", *index, 0, workload.device_count - 1)?;
        }
        match self.kind {
            FaultKind::Slow { delay_ms, .. } => {
                check_range("delay_ms", delay_ms, 0.0, MAX_DELAY_MS)
            }
            FaultKind::Replace(ref voters) => {
                if (workload.faults.iter()).any(|fault| fault.kind == FaultKind::Failover) {
                    return Err("a workload cannot have both `replace` and `failover`".into());
                }
                let count = voters.devices.len() + voters.witnesses.len();
                check_range(
                    "the number of replaced voters",
                    count,
                    1,
                    usize::from(workload.threshold) - 1,
                )
            }
            FaultKind::NodeFault(behavior) => {
                let is_conflict = |other: &Self| match other.kind {
                    FaultKind::Failover | FaultKind::NodeRestart | FaultKind::Replace(_) => true,
                    FaultKind::NodeFault(_) => {
                        !std::ptr::eq(self, other)
                            && (self.at_s..=self.get_end_s()).contains(&other.at_s)
                    }
                    _ => false,
                };
                if workload.faults.iter().any(is_conflict) {
                    return Err("a `node_fault` cannot overlap another, nor share a workload with `failover`, `node_restart` or `replace`".into());
                }
                match behavior {
                    NodeBehavior::SlowDisk { delay_ms } => {
                        check_range("delay_ms", delay_ms, 0.0, MAX_DELAY_MS)
                    }
                    _ => Ok(()),
                }
            }
            FaultKind::Jam { peer_count } => {
                check_range("peer_count", peer_count, 1, MAX_JAMMING_PEER_COUNT)
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum KindName {
    Slow,
    Crash,
    Pause,
    Partition,
    Wipe,
    Rollback,
    Lie,
    NodeRestart,
    Failover,
    NodeFault,
    ReconnectAll,
    Replace,
    ForceClose,
    PeerBreach,
    Jam,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum NodeBehaviorName {
    Crash,
    Pause,
    Partition,
    OneWayPartition,
    SlowDisk,
    Handover,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultTable {
    at_s: f64,
    duration_s: Option<f64>,
    kind: KindName,
    #[serde(default)]
    devices: Vec<u8>,
    #[serde(default)]
    witnesses: Vec<u8>,
    delay_ms: Option<f64>,
    behavior: Option<String>,
    channel_count: Option<u32>,
    peer_count: Option<u32>,
}

impl TryFrom<FaultTable> for Fault {
    type Error = String;

    /// Each kind takes its keys out of `table`; a key that remains does not apply to the kind.
    fn try_from(mut table: FaultTable) -> Result<Self, String> {
        fn take_value<T>(value: &mut Option<T>, key: &str) -> Result<T, String> {
            value
                .take()
                .ok_or_else(|| format!("this kind of fault requires {key}"))
        }
        fn parse_name<T: serde::de::DeserializeOwned>(name: String) -> Result<T, String> {
            T::deserialize(toml::Value::String(name))
                .map_err(|error| format!("behavior: {}", error.message()))
        }
        let has_voters = !(table.devices.is_empty() && table.witnesses.is_empty());
        let mut voters = has_voters.then_some(VoterSelection {
            devices: table.devices,
            witnesses: table.witnesses,
        });
        let mut take_voters = || take_value(&mut voters, "devices or witnesses");
        let kind = match table.kind {
            KindName::Slow => FaultKind::Slow {
                voters: take_voters()?,
                delay_ms: take_value(&mut table.delay_ms, "delay_ms")?,
            },
            KindName::Crash => FaultKind::Crash(take_voters()?),
            KindName::Pause => FaultKind::Pause(take_voters()?),
            KindName::Partition => FaultKind::Partition(take_voters()?),
            KindName::Wipe => FaultKind::Wipe(take_voters()?),
            KindName::Rollback => FaultKind::Rollback(take_voters()?),
            KindName::Lie => FaultKind::Lie {
                voters: take_voters()?,
                behavior: parse_name(take_value(&mut table.behavior, "behavior")?)?,
            },
            KindName::Jam => FaultKind::Jam {
                peer_count: take_value(&mut table.peer_count, "peer_count")?,
            },
            KindName::NodeRestart => FaultKind::NodeRestart,
            KindName::Failover => FaultKind::Failover,
            KindName::NodeFault => FaultKind::NodeFault(
                match parse_name(take_value(&mut table.behavior, "behavior")?)? {
                    NodeBehaviorName::Crash => NodeBehavior::Crash,
                    NodeBehaviorName::Pause => NodeBehavior::Pause,
                    NodeBehaviorName::Partition => NodeBehavior::Partition,
                    NodeBehaviorName::OneWayPartition => NodeBehavior::OneWayPartition,
                    NodeBehaviorName::SlowDisk => NodeBehavior::SlowDisk {
                        delay_ms: take_value(&mut table.delay_ms, "delay_ms")?,
                    },
                    NodeBehaviorName::Handover => NodeBehavior::Handover,
                },
            ),
            KindName::ReconnectAll => FaultKind::ReconnectAll,
            KindName::Replace => FaultKind::Replace(take_voters()?),
            KindName::ForceClose => FaultKind::ForceClose {
                channel_count: take_value(&mut table.channel_count, "channel_count")?,
            },
            KindName::PeerBreach => FaultKind::PeerBreach {
                channel_count: take_value(&mut table.channel_count, "channel_count")?,
            },
        };
        let unused_keys = [
            ("devices or witnesses", voters.is_some()),
            ("delay_ms", table.delay_ms.is_some()),
            ("behavior", table.behavior.is_some()),
            ("channel_count", table.channel_count.is_some()),
            ("peer_count", table.peer_count.is_some()),
        ];
        if let Some((key, _)) = unused_keys.iter().find(|(_, is_unused)| *is_unused) {
            return Err(format!("this kind of fault does not take {key}"));
        }
        Ok(Self {
            at_s: table.at_s,
            duration_s: table.duration_s,
            kind,
        })
    }
}
