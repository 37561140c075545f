//! False outputs of a device that open correctly under a valid vote.

use bitcoin::secp256k1::SecretKey;
use lnquorum_crypto::{Point, SignatureTemplate};
use lnquorum_protocol::{StepHeader, StepOutputs, StepVote};
use lnquorum_testkit::script::Colluder;

use super::draw_scalar;
use crate::scenario::Scenario;
use crate::simulation::Simulation;

/// The encoding of a [`SignatureTemplate`]: nonce, second nonce, key, offset and sign.
type TemplateFields = (
    Point,
    Option<(Point, [u8; 32])>,
    (Point, [u8; 32]),
    [u8; 32],
    bool,
);

/// Returns `vote` with one part of its outputs changed, or `None` if it has no outputs.
pub(super) fn forge_vote(
    simulation: &Simulation,
    device: &Colluder,
    header: StepHeader,
    vote: &StepVote,
) -> Option<StepVote> {
    let (locked, digest) = (
        vote.outputs.as_ref()?,
        simulation.keys.cluster.hash_statement(&header),
    );
    let mut mask_sources = simulation.mask_sources.borrow_mut();
    let voters = mask_sources.get_or_insert_with(|| {
        let keys = simulation.get_roster_keys();
        let voters = simulation.plan.list_voters();
        voters
            .flat_map(|voter| keys.create_colluder(voter))
            .collect()
    });
    let masks = Vec::from_iter(voters.iter().map(|voter| voter.vote_on_step(header).masks));
    let opened = locked
        .open(&digest, device.index, 1, (0..).zip(&masks))
        .ok()?;
    let mut outputs: StepOutputs = borsh::from_slice(&opened.payload).ok()?;
    let lie_index = match simulation.plan.has_scenario(Scenario::WrongTemplate) {
        true => 2,
        false => simulation.draw_range(0..6),
    };
    let lie = match (&mut outputs.shares, lie_index) {
        (Some(Ok(shares)), 0 | 1) => {
            let index = simulation.draw_range(0..shares.len());
            shares[index].0 = draw_scalar(simulation);
            "a wrong share"
        }
        (Some(Ok(_)), 2 | 3) => {
            // All lying devices agree on this one.
            outputs.templates[0] = shift_musig_template(&outputs.templates[0], digest)?;
            "a wrong template that verifies"
        }
        (Some(Ok(shares)), 4) => {
            shares.pop();
            outputs.templates.pop();
            "a missing job"
        }
        _ => {
            (outputs.terms.as_mut()?.0).fill_with(|| draw_scalar(simulation));
            "wrong terms"
        }
    };
    simulation.count_event(&format!("faults/locked outputs with {lie}"));
    Some(StepVote {
        outputs: Some(device.lock_outputs(&header, &outputs, &mut *simulation.get_rng())),
        ..vote.clone()
    })
}

/// Adds `tweak * G` to both sides of the equation. The true shares still satisfy it, but give a
/// signature that the peer rejects.
fn shift_musig_template(
    template: &SignatureTemplate,
    tweak: [u8; 32],
) -> Option<SignatureTemplate> {
    let (nonce, second_nonce, key, _, is_negated): TemplateFields =
        borsh::from_slice(&borsh::to_vec(template).ok()?).ok()?;
    let offset = match is_negated {
        true => SecretKey::from_slice(&tweak).ok()?.negate().secret_bytes(),
        false => tweak,
    };
    let fields: TemplateFields = (
        nonce.add_tweak(&tweak).ok()?,
        second_nonce,
        key,
        offset,
        is_negated,
    );
    borsh::from_slice(&borsh::to_vec(&fields).ok()?).ok()
}
