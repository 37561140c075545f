//! The cryptography of a rotation, in one process that has every key.

use std::sync::Arc;

use lnquorum_crypto::{CarriedSecret, CarriedSecrets, Carrier, CarryTarget, MaskKey, VoterSet};
use lnquorum_protocol::{CarryPlan, Cluster, Lineage, Manifest};

use super::{ClusterKeys, ScriptError};

impl ClusterKeys {
    /// Generates the next roster's keys from `seed`, and carries `plan` to them with the first K
    /// devices that are not `replaced`.
    pub fn rotate_keys(
        &self,
        plan: &CarryPlan,
        replaced: VoterSet,
        seed: u64,
    ) -> Result<Self, ScriptError> {
        let (old, threshold) = (self.cluster.manifest(), self.cluster.threshold());
        let shape = (
            threshold.k(),
            threshold.n(),
            self.identities.len() as u8 - threshold.n(),
        );
        let mut next = Self::generate(shape, old.settings.limits.clone(), seed)?;
        let carried = Arc::new(self.carry_secrets(&next, &plan.targets, replaced)?);
        (next.group_keys.iter_mut()).for_each(|keys| keys.set_carried_secrets(carried.clone()));
        let earlier_voters = old
            .lineage
            .iter()
            .flat_map(|lineage| &lineage.earlier_voters);
        let mut manifest = Manifest {
            wallet_key: (carried.find_wallet_key(&old.wallet_key))
                .ok_or_else(|| ScriptError::from_reason("`plan` lacks the wallet key"))?,
            settings: old.settings.clone(),
            lineage: Some(Arc::new(Lineage {
                cluster_id: *self.cluster.id(),
                earlier_voters: earlier_voters
                    .chain([&old.roster.voters])
                    .cloned()
                    .collect(),
                carried,
                retired_slots: plan.retired_slots.clone(),
                step_limits: plan.step_limits.clone(),
                close_limits: plan.close_limits.clone(),
            })),
            ..next.cluster.manifest().clone()
        };
        manifest.roster.checkpoint = old.roster.checkpoint;
        Ok(Self {
            cluster: Arc::new(Cluster::new(manifest).map_err(ScriptError::from_reason)?),
            node: self.node.clone(),
            watchtower: self.watchtower.clone(),
            ..next
        })
    }

    fn carry_secrets(
        &self,
        next: &Self,
        targets: &[CarryTarget],
        replaced: VoterSet,
    ) -> Result<CarriedSecrets, ScriptError> {
        let threshold = self.cluster.threshold();
        let devices = VoterSet::from(threshold.devices())
            .difference(replaced)
            .iter();
        let mask_keys = Vec::from_iter(devices.take(threshold.k().into()).map(|device| {
            let index = usize::from(device);
            (
                device,
                MaskKey::derive(&self.identities[index], &next.identities[index]),
            )
        }));
        let public_keys = Vec::from_iter(
            mask_keys
                .iter()
                .map(|(device, key)| (*device, key.public_key())),
        );
        let carriers = mask_keys.iter().map(|(device, mask_key)| {
            let [old_keys, new_keys] =
                [self, next].map(|keys| &keys.group_keys[usize::from(*device)]);
            Carrier::new(old_keys, new_keys, mask_key, &public_keys)
        });
        let (carriers, mut carried) = (
            carriers.collect::<Result<Vec<_>, _>>()?,
            CarriedSecrets::default(),
        );
        for target in targets {
            let points = Vec::from_iter(
                (next.group_keys.iter()).map(|keys| keys.compute_uncorrected_point(target)),
            );
            let shares = (carriers.iter()).map(|carrier| carrier.compute_correction_share(target));
            let secret = CarriedSecret::combine(
                threshold,
                target,
                &points,
                shares.collect::<Result<Vec<_>, _>>()?,
            )?;
            carried.0.insert(target.id, secret);
        }
        Ok(carried)
    }
}
