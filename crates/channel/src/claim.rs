//! Every way in which the local party spends an output of a commitment or second-level transaction.

use bitcoin::{ScriptBuf, Sequence, TapSighashType};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::Point;

use crate::{
    Basepoint, ChannelContext, ChannelError, CommitmentFormat, CommitmentKeys, Htlc, HtlcKeys,
    KeyDerivation, LockTimeRule, OutputKind, Side, SigningKey, SpendPlan, compute_payment_hash,
    get_shared_anchor_script,
    keys::compute_revocation_factors,
    scripts::{HtlcScriptFields, build_anchor_tree, build_htlc_tree, build_second_level_tree},
    spend::Leaf,
};

/// One output that [`Side::Local`] can spend, and the path by which it does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Claim {
    /// Our balance on our commitment, after the contest delay.
    ToLocal,
    /// The output of our HTLC-success or HTLC-timeout transaction, after the contest delay.
    SecondLevel,
    /// Our anchor on our commitment.
    LocalCommitmentAnchor,
    /// A received HTLC on our commitment, as the input of an HTLC-success transaction.
    HtlcSuccess {
        preimage: [u8; 32],
        cltv_expiry: u32,
        remote_signature: [u8; 64],
    },
    /// An offered HTLC on our commitment, as the input of an HTLC-timeout transaction.
    HtlcTimeout {
        payment_hash: [u8; 32],
        cltv_expiry: u32,
        remote_signature: [u8; 64],
    },
    /// Our balance on any commitment of the peer. Needs no per-commitment point.
    ToRemote,
    /// Our anchor on any commitment of the peer. Needs no per-commitment point.
    RemoteCommitmentAnchor,
    /// An HTLC that the peer offered, on the peer's commitment.
    RemoteHtlcPreimage { preimage: [u8; 32] },
    /// An HTLC that we offered, on the peer's commitment, after its expiry.
    RemoteHtlcTimeout {
        payment_hash: [u8; 32],
        cltv_expiry: u32,
    },
    /// The peer's balance on its revoked commitment.
    RevokedToLocal,
    /// An HTLC on the peer's revoked commitment.
    RevokedHtlc {
        offerer: Side,
        payment_hash: [u8; 32],
        cltv_expiry: u32,
    },
    /// The output of a second-level transaction of the peer's revoked commitment.
    RevokedSecondLevel,
    /// The keyless anchor of either party's commitment. It has no signature, and so no [`SpendPlan`].
    SharedAnchor,
}

impl crate::CommitmentFormat {
    /// Resolves [`Claim::ToRemote`] from our `payment_basepoint` alone, as a recovery without
    /// records must.
    pub fn resolve_to_remote(self, payment_basepoint: Point) -> Result<SpendPlan, ChannelError> {
        let key = SigningKey::new(
            Basepoint::Payment,
            KeyDerivation::Identity,
            payment_basepoint,
        );
        self.plan_to_remote_sweep(key)
    }
}

impl Claim {
    /// Returns the penalty claim of `htlc`.
    pub fn from_revoked_htlc(htlc: &Htlc) -> Self {
        Self::RevokedHtlc {
            offerer: htlc.offerer,
            payment_hash: htlc.payment_hash,
            cltv_expiry: htlc.cltv_expiry,
        }
    }

    /// Returns the claim of our anchor on a commitment of `owner` in `format`.
    pub fn from_anchor(format: CommitmentFormat, owner: Side) -> Self {
        match format.get_anchor_kind(Side::Local) {
            OutputKind::SharedAnchor => Self::SharedAnchor,
            _ => owner.select(Self::LocalCommitmentAnchor, Self::RemoteCommitmentAnchor),
        }
    }

    /// Returns whether the claimed output is an anchor.
    pub fn is_anchor(&self) -> bool {
        matches!(
            self,
            Self::LocalCommitmentAnchor | Self::RemoteCommitmentAnchor | Self::SharedAnchor
        )
    }

    /// Returns the owner of the commitment from which the claimed output descends. The shared anchor
    /// is the same on both parties' commitments, and counts as ours.
    pub fn get_commitment_owner(&self) -> Side {
        match self {
            Self::ToLocal
            | Self::SecondLevel
            | Self::LocalCommitmentAnchor
            | Self::SharedAnchor
            | Self::HtlcSuccess { .. }
            | Self::HtlcTimeout { .. } => Side::Local,
            Self::ToRemote
            | Self::RemoteCommitmentAnchor
            | Self::RemoteHtlcPreimage { .. }
            | Self::RemoteHtlcTimeout { .. }
            | Self::RevokedToLocal
            | Self::RevokedHtlc { .. }
            | Self::RevokedSecondLevel => Side::Remote,
        }
    }

    /// Returns whether the claim is signed with the revocation key.
    pub fn is_penalty(&self) -> bool {
        matches!(
            self,
            Self::RevokedToLocal | Self::RevokedHtlc { .. } | Self::RevokedSecondLevel
        )
    }

    /// Returns the script of the claimed output. The arguments are those of [`Self::resolve`].
    pub fn build_script(
        &self,
        context: &ChannelContext,
        per_commitment_point: Option<Point>,
    ) -> Result<ScriptBuf, ChannelError> {
        Ok(match self {
            Self::SharedAnchor => get_shared_anchor_script().into(),
            _ => self.resolve(context, per_commitment_point)?.script_pubkey,
        })
    }

    /// Derives the script, key and witness layout of this claim. `per_commitment_point` is that of
    /// the commitment from which the output descends; pass `None` if the claim needs none.
    pub fn resolve(
        &self,
        context: &ChannelContext,
        per_commitment_point: impl Into<Option<Point>>,
    ) -> Result<SpendPlan, ChannelError> {
        let format = context.parameters().format;
        let payment_basepoint = context.parameters().local_keys.payment_basepoint;
        let payment_key = SigningKey::new(
            Basepoint::Payment,
            KeyDerivation::Identity,
            payment_basepoint,
        );
        let per_commitment_point = per_commitment_point.into();
        let derive =
            || ClaimResolver::new(context, self.get_commitment_owner(), per_commitment_point);
        match self {
            Self::SharedAnchor => Err(ChannelError::KeylessOutput),
            Self::ToRemote => format.resolve_to_remote(payment_basepoint),
            Self::RemoteCommitmentAnchor => {
                SpendPlan::from_key_path(Some(&build_anchor_tree(&payment_basepoint)), payment_key)
            }
            Self::ToLocal | Self::SecondLevel => {
                let resolver = derive()?;
                let tree = match self {
                    Self::ToLocal => format.build_to_local_tree(&resolver.keys, resolver.delay),
                    _ => build_second_level_tree(&resolver.keys, resolver.delay),
                };
                SpendPlan::from_leaf(
                    &tree,
                    Leaf::First,
                    resolver.get_delayed_key(),
                    Sequence::from_height(resolver.delay),
                )
            }
            Self::LocalCommitmentAnchor => {
                let delayed_key = derive()?.get_delayed_key();
                SpendPlan::from_key_path(
                    Some(&build_anchor_tree(&delayed_key.derived_key)),
                    delayed_key,
                )
            }
            Self::HtlcSuccess {
                preimage,
                cltv_expiry,
                remote_signature,
            } => {
                let terms = HtlcScriptFields {
                    offerer: Side::Remote,
                    payment_hash: &compute_payment_hash(preimage),
                    cltv_expiry: *cltv_expiry,
                };
                derive()?.plan_htlc(
                    &terms,
                    LockTimeRule::Exactly(0),
                    Some(preimage),
                    Some(remote_signature),
                )
            }
            Self::HtlcTimeout {
                payment_hash,
                cltv_expiry,
                remote_signature,
            } => {
                let terms = HtlcScriptFields {
                    offerer: Side::Local,
                    payment_hash,
                    cltv_expiry: *cltv_expiry,
                };
                derive()?.plan_htlc(
                    &terms,
                    LockTimeRule::Exactly(*cltv_expiry),
                    None,
                    Some(remote_signature),
                )
            }
            Self::RemoteHtlcPreimage { preimage } => {
                let terms = HtlcScriptFields {
                    offerer: Side::Remote,
                    payment_hash: &compute_payment_hash(preimage),
                    cltv_expiry: 0,
                };
                derive()?.plan_htlc(&terms, LockTimeRule::Any, Some(preimage), None)
            }
            Self::RemoteHtlcTimeout {
                payment_hash,
                cltv_expiry,
            } => {
                let terms = HtlcScriptFields {
                    offerer: Side::Local,
                    payment_hash,
                    cltv_expiry: *cltv_expiry,
                };
                derive()?.plan_htlc(&terms, LockTimeRule::AtLeast(*cltv_expiry), None, None)
            }
            Self::RevokedToLocal => {
                let resolver = derive()?;
                let tree = format.build_to_local_tree(&resolver.keys, resolver.delay);
                format.plan_to_local_penalty(&tree, resolver.get_revocation_key())
            }
            Self::RevokedHtlc {
                offerer,
                payment_hash,
                cltv_expiry,
            } => {
                let resolver = derive()?;
                let htlc_keys = HtlcKeys::derive(context.parameters(), &resolver.point)?;
                let terms = HtlcScriptFields {
                    offerer: *offerer,
                    payment_hash,
                    cltv_expiry: *cltv_expiry,
                };
                let tree =
                    build_htlc_tree(format, resolver.owner, &resolver.keys, &htlc_keys, &terms);
                SpendPlan::from_key_path(Some(&tree), resolver.get_revocation_key())
            }
            Self::RevokedSecondLevel => {
                let resolver = derive()?;
                SpendPlan::from_key_path(
                    Some(&build_second_level_tree(&resolver.keys, resolver.delay)),
                    resolver.get_revocation_key(),
                )
            }
        }
    }
}

/// The values of one commitment that its claims share.
struct ClaimResolver<'a> {
    context: &'a ChannelContext,
    owner: Side,
    point: Point,
    keys: CommitmentKeys,
    delay: u16,
}

impl<'a> ClaimResolver<'a> {
    fn new(
        context: &'a ChannelContext,
        owner: Side,
        point: Option<Point>,
    ) -> Result<Self, ChannelError> {
        let point = point.ok_or(ChannelError::MissingPerCommitmentPoint)?;
        let keys = CommitmentKeys::derive(context.parameters(), owner, &point)?;
        Ok(Self {
            context,
            owner,
            point,
            keys,
            delay: context.parameters().get_contest_delay(owner),
        })
    }

    fn get_delayed_key(&self) -> SigningKey {
        self.keys
            .delayed_key
            .to_signing_key(Basepoint::DelayedPayment)
    }

    fn get_revocation_key(&self) -> SigningKey {
        let (basepoint_factor, point_factor) =
            compute_revocation_factors(&self.context.parameters().local_keys, &self.point);
        SigningKey::new(
            Basepoint::Revocation,
            KeyDerivation::Revocation {
                basepoint_factor,
                point_factor,
            },
            self.keys.revocation_key,
        )
    }

    /// Plans a script path spend of an HTLC. `remote_signature` is given on our own commitment.
    fn plan_htlc(
        &self,
        terms: &HtlcScriptFields,
        lock_time: LockTimeRule,
        preimage: Option<&[u8; 32]>,
        remote_signature: Option<&[u8; 64]>,
    ) -> Result<SpendPlan, ChannelError> {
        let format = self.context.parameters().format;
        let htlc_keys = HtlcKeys::derive(self.context.parameters(), &self.point)?;
        let tree = build_htlc_tree(format, self.owner, &self.keys, &htlc_keys, terms);
        let leaf = self.owner.select(Leaf::First, Leaf::Second);
        let mut plan = SpendPlan::from_leaf(
            &tree,
            leaf,
            htlc_keys.local.to_signing_key(Basepoint::Htlc),
            format.get_htlc_sequence(self.owner == Side::Local),
        )?;
        plan.lock_time = lock_time;
        match (preimage, self.owner) {
            (Some(preimage), Side::Local) => plan.witness_suffix.insert(0, preimage.to_vec()),
            (Some(preimage), Side::Remote) => format.add_preimage(&mut plan, preimage),
            (None, _) => {}
        }
        if let Some(signature) = remote_signature {
            plan.version = format.get_version();
            plan.witness_prefix = Some(
                [
                    &signature[..],
                    &[TapSighashType::SinglePlusAnyoneCanPay as u8],
                ]
                .concat(),
            );
            plan.second_level_script =
                Some(build_second_level_tree(&self.keys, self.delay).build_script_pubkey()?);
        }
        Ok(plan)
    }
}
