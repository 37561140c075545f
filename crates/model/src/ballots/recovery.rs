//! Recovery: one last ballot, whose quorum is the K frozen devices.
//!
//! A device stores its entry when it is frozen. It pins, once for each number, a version that this
//! entry justifies, its own, or a sibling of its last step, when its console approves a plan.
//! It approves and signs only its pin or, without pin and lock, its certified version.

use super::BallotModel;
use super::channel::VersionIndex;
use super::config::Mutation;
use super::coordinator::{install_latest_state, select_proposal};
use super::record::{Entry, Proposal};
use super::state::{Role, State, Voter, list_indexes};
use super::transitions::Action;

pub(super) fn list_actions(model: &BallotModel, state: &State, actions: &mut Vec<Action>) {
    if !model.config.has_recovery {
        return;
    }
    let list_devices = || {
        (state.voters.iter().enumerate()).filter(|(_, voter)| voter.role == Role::RecoveryDevice)
    };
    let list_unfrozen = || list_devices().filter(|(_, device)| device.frozen_entry.is_none());
    if list_unfrozen().next().is_some() {
        return actions.extend(list_unfrozen().map(|(voter, _)| Action::Freeze { voter }));
    }
    let proposals = match model.config.is_tool_hostile {
        true => Vec::from_iter(state.list_proposals(model)),
        false => Vec::from_iter(select_plan(model, state)),
    };
    for proposal in proposals {
        let version = proposal.get_version();
        for is_pinned in [false, true] {
            let can_approve = |device| match is_pinned {
                true => can_pin(model, device, proposal),
                false => can_sign(model, device, version),
            };
            if (model.config.is_tool_hostile || !is_pinned)
                && list_devices().all(|(_, device)| can_approve(device))
            {
                actions.push(Action::ApprovePlan { version, is_pinned });
            }
        }
        // The honest plan is approved device by device. A hostile tool gains nothing from a partial pin.
        let devices = list_devices().filter(|(_, device)| {
            !model.config.is_tool_hostile && can_pin(model, device, proposal)
        });
        actions.extend(devices.map(|(voter, _)| Action::Pin { voter, version }));
    }
    for (voter, device) in list_devices() {
        let versions =
            list_indexes(state.planned).filter(|&version| can_sign(model, device, version));
        actions.extend(versions.map(|version| Action::SignPlan { voter, version }));
    }
}

/// Returns the K devices once all are frozen and have the latest state that one of them has.
fn catch_up_devices(model: &BallotModel, state: &State) -> Vec<Voter> {
    let mut devices = state.voters.clone();
    devices.retain(|voter| voter.role == Role::RecoveryDevice);
    for device in &mut devices {
        (device.frozen_entry).get_or_insert(device.record.build_entry(model));
    }
    install_latest_state(model, &mut devices);
    devices
}

/// The honest tool takes the highest number, and on it a pin before anything else.
pub(super) fn select_plan(model: &BallotModel, state: &State) -> Option<Proposal> {
    let proposal = select_proposal(model, &catch_up_devices(model, state))?;
    ([proposal]
        .into_iter()
        .chain(state.pin_proposals.iter().copied()))
    .max_by_key(|proposal| model.tree.get_number(proposal.get_version()))
}

/// Returns the version that the K devices sign with the honest tool.
pub(super) fn find_recovered_version(model: &BallotModel, state: &State) -> Option<VersionIndex> {
    if model.has_mutation(Mutation::UnpinnedRecovery) {
        return find_unpinned_version(model, state);
    }
    let proposal = select_plan(model, state)?;
    let version = proposal.get_version();
    (catch_up_devices(model, state).iter())
        .all(|device| can_sign(model, device, version) || can_pin(model, device, proposal))
        .then_some(version)
}

fn find_pin(model: &BallotModel, device: &Voter, number: u8) -> Option<VersionIndex> {
    list_indexes(device.pinned).find(|&version| model.tree.get_number(version) == number)
}

/// Whether `device` pins the version of `proposal`, and can sign it then.
fn can_pin(model: &BallotModel, device: &Voter, proposal: Proposal) -> bool {
    let (Some(stored), record) = (device.frozen_entry, &device.record) else {
        return false;
    };
    let entry = match model.config.mutation {
        Some(Mutation::UnpinnedRecovery | Mutation::CertifiedRecoveryOnly) => return false,
        Some(Mutation::PinUsesCurrentRank) => record.build_entry(model),
        Some(Mutation::PinIgnoresLocks) => Entry {
            locks: Default::default(),
            ..stored
        },
        Some(Mutation::PinIgnoresRank) if record.ballot == 0 && record.sign_watermark.is_none() => {
            let step_count = model.tree.get_step(record.certified).step_count;
            Entry {
                rank: 2 * step_count.saturating_sub(1),
                ..stored
            }
        }
        _ => stored,
    };
    let version = proposal.get_version();
    record.is_signable(model, version)
        && match find_pin(model, device, model.tree.get_number(version)) {
            Some(pin) => model.tree.get_commitment(pin) == model.tree.get_commitment(version),
            None => {
                proposal.is_justified_by(model, &entry)
                    || is_own_version(model, device, version)
                    || admits_sibling(model, device, proposal)
            }
        }
}

/// Whether `device` has voted on nothing since its certified merged step, and `proposal` is a hold on
/// that step's parent of no lower rank.
fn admits_sibling(model: &BallotModel, device: &Voter, proposal: Proposal) -> bool {
    let (tree, record) = (&model.tree, &device.record);
    let step = tree.get_step(record.certified);
    let (Some(own), Proposal::Fresh(fresh)) = (step.merged_hold, proposal) else {
        return false;
    };
    (record.pending, record.sign_watermark, record.ballot) == ([None; 2], None, 0)
        && tree.get_step(step.parent).proposals[1..].contains(&fresh)
        && fresh.rank >= own.rank
}

/// Whether `version` is the commitment of the lock of `device` or, without one, of its certified state.
fn is_own_version(model: &BallotModel, device: &Voter, version: VersionIndex) -> bool {
    let (tree, record) = (&model.tree, &device.record);
    let is_equal = |own: &VersionIndex| tree.get_commitment(*own) == tree.get_commitment(version);
    match record.locks[usize::from(tree.get_number(version))] {
        Some(lock) => is_equal(&lock.version),
        None => tree
            .get_step(record.certified)
            .held_versions
            .iter()
            .any(is_equal),
    }
}

/// Whether the console of `device` approves `version`, and the device signs it under a plan.
fn can_sign(model: &BallotModel, device: &Voter, version: VersionIndex) -> bool {
    let (tree, record) = (&model.tree, &device.record);
    let (certified, number) = (tree.get_step(record.certified), tree.get_number(version));
    let is_unpinned = model.has_mutation(Mutation::UnpinnedRecovery);
    let held =
        (certified.held_versions.iter().copied()).find(|&held| tree.get_number(held) == number);
    let own = find_pin(model, device, number).or(match record.locks[usize::from(number)] {
        Some(lock) => is_unpinned.then_some(lock.version),
        None => held,
    });
    record.is_signable(model, version)
        && match own {
            Some(own) => tree.get_commitment(own) == tree.get_commitment(version),
            None => {
                is_unpinned
                    && certified
                        .proposals
                        .iter()
                        .any(|hold| hold.version == version)
            }
        }
}

/// Under [`Mutation::UnpinnedRecovery`], returns a version that all K devices sign once they have
/// some certified state. It tries more than a tool can know, so that `None` is a real deadlock.
fn find_unpinned_version(model: &BallotModel, state: &State) -> Option<VersionIndex> {
    let devices = || (state.voters.iter()).filter(|voter| voter.role == Role::RecoveryDevice);
    let is_signed = |proposal: &Proposal, mut device: Voter| {
        if let Proposal::Locked(lock) = *proposal {
            device.record.adopt_lock(model, lock);
        }
        list_indexes(state.certified).any(|index| {
            device.record.install_state(model, index);
            can_sign(model, &device, proposal.get_version())
        })
    };
    (state.list_proposals(model))
        .find(|proposal| devices().all(|&device| is_signed(proposal, device)))
        .map(Proposal::get_version)
}
