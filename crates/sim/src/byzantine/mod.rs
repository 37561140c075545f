//! The false responses of a lying voter to an honest coordinator.

mod outputs;

use std::sync::Arc;

use lnquorum_crypto::Point;
use lnquorum_protocol::{
    Missing, Refusal, Request, Response, Rule, SlotReport, StateSource, VoterIndex,
};
use rand::RngExt;

use super::plan::Mode;
use super::scenario::Scenario;
use super::simulation::Simulation;
use lnquorum_testkit::script::Colluder;

const LIE_PROBABILITY: f64 = 0.5;

/// Changes `response` at random. Returns whether it is sent at all.
pub(super) fn falsify_response(
    simulation: &Simulation,
    voter: VoterIndex,
    request: &Request,
    response: &mut Response,
) -> bool {
    if simulation
        .plan
        .has_any_scenario(&[Scenario::WrongTemplate, Scenario::WrongTermSums])
    {
        falsify_for_scenario(simulation, voter, request, response);
        return true;
    }
    if !is_falsifiable(simulation.plan.seed, request) || !simulation.draw_bool(LIE_PROBABILITY) {
        return true;
    }
    simulation.add_to_count("faults/lies", 1);
    let checker = simulation.checker.borrow();
    match (
        simulation.draw_range(0..8),
        checker.find_byzantine_voter(voter),
    ) {
        (0, _) => return false,
        (1 | 2, _) | (_, None) => *response = Response::Refused(draw_refusal(simulation, voter)),
        (3..7, Some(byzantine_voter))
            if let (Request::Propose { step, .. }, Response::StepVote(vote)) =
                (request, &*response)
                && let Some(forged) =
                    outputs::forge_vote(simulation, byzantine_voter, step.step.header, vote) =>
        {
            *response = Response::StepVote(Box::new(forged));
        }
        (_, Some(byzantine_voter)) => corrupt_content(simulation, byzantine_voter, response),
    }
    true
}

/// Applies the one lie of the run's scenario to every response that it fits.
fn falsify_for_scenario(
    simulation: &Simulation,
    voter: VoterIndex,
    request: &Request,
    response: &mut Response,
) {
    let (plan, checker) = (&simulation.plan, simulation.checker.borrow());
    match (request, response) {
        (_, Response::TermSums(sums)) if plan.has_scenario(Scenario::WrongTermSums) => {
            sums.iter_mut().for_each(|sum| *sum = sum.negate())
        }
        (
            Request::Propose {
                step,
                outputs: Some(outputs),
                ..
            },
            Response::StepVote(vote),
        ) if plan.has_scenario(Scenario::WrongTemplate)
            && outputs.signing.is_some()
            && let Some(device) = checker.find_byzantine_voter(voter)
            && let Some(forged) =
                outputs::forge_vote(simulation, device, step.step.header, vote) =>
        {
            **vote = forged
        }
        _ => return,
    }
    simulation.add_to_count("faults/lies", 1);
}

/// A device that is caught lying no longer signs or sums, so in some runs its first lie comes there.
fn is_falsifiable(seed: u64, request: &Request) -> bool {
    match (seed % 6, request) {
        (0, Request::Propose { outputs, .. }) => outputs
            .as_ref()
            .is_some_and(|outputs| outputs.signing.is_some()),
        (1, Request::SumTerms(_)) => true,
        // A status that is refused or late only removes the voter, which a crash covers.
        (0 | 1, _) | (_, Request::GetStatus) => false,
        _ => true,
    }
}

/// Returns a scalar that is above zero and below the group order.
fn draw_scalar(simulation: &Simulation) -> [u8; 32] {
    let mut scalar: [u8; 32] = simulation.get_rng().random();
    scalar[0] = 1;
    scalar
}

fn draw_refusal(simulation: &Simulation, voter: VoterIndex) -> Refusal {
    let slot = simulation.draw_range(1..=2);
    let violation = Rule::Suspended.build_violation("a lie", "a lie");
    match (
        simulation.draw_range(0..8),
        simulation.get_machine(voter).host.core.get_certified(slot),
    ) {
        (0, Some(certified)) => Refusal::Superseded(certified),
        (1, Some(certified)) => {
            let mut forged = Arc::unwrap_or_clone(certified);
            Arc::make_mut(&mut forged.state).sequence += 5;
            Refusal::Superseded(Arc::new(forged))
        }
        (2, _) => Refusal::Closing { sign_watermark: 0 },
        (3, _) => Refusal::Policy(violation),
        (4, _) => Refusal::SignCheck {
            htlc_id: 0,
            violation,
        },
        (5, _) => Refusal::UnknownNonce,
        (6, _) => Missing::State(slot).into(),
        _ => Refusal::Conflict,
    }
}

fn corrupt_content(simulation: &Simulation, byzantine_voter: &Colluder, response: &mut Response) {
    let other_point: Point = simulation.keys.cluster.manifest().wallet_key.public_key();
    match response {
        Response::StepVote(vote) => match (simulation.draw_range(0..3), &mut vote.outputs) {
            (0, Some(outputs)) => outputs.ciphertext.clear(),
            (1, _) => vote.masks.0.fill([1; 32]),
            _ => vote.vote.attestation.signature.0[0] ^= 1,
        },
        Response::CloseVote(vote) | Response::Acceptance(vote) | Response::StepCheck(vote) => {
            vote.attestation.signature.0[0] ^= 1
        }
        Response::Terms(terms) => terms.0.fill_with(|| draw_scalar(simulation)),
        Response::Shares(shares, _) => shares
            .iter_mut()
            .for_each(|share| share.0 = draw_scalar(simulation)),
        Response::CloseShare(share) => share.0 = draw_scalar(simulation),
        Response::Nonces { nonces, .. } => {
            nonces.iter_mut().for_each(|nonce| nonce.0[0] = other_point)
        }
        // A wrong term may force a close if the rest of its group is absent, which needs K faults.
        Response::TermPoints(statements) if simulation.plan.mode == Mode::Minority => {
            for attested in statements {
                let mut statement = attested.statement.clone();
                let index = simulation.draw_range(0..statement.points.0.len());
                statement.points.0[index] = other_point;
                *attested = byzantine_voter.attest(statement);
            }
        }
        Response::TermSums(sums) => match simulation.draw_range(0..3) {
            0 => drop(sums.pop()),
            // All lying devices agree on these.
            1 => sums.iter_mut().for_each(|sum| *sum = sum.negate()),
            _ => sums.fill_with(|| {
                Point::from_secret(&draw_scalar(simulation)).expect("the scalar is in range")
            }),
        },
        Response::Report(report) => {
            *report =
                Arc::new(byzantine_voter.build_empty_report(report.statement.request.clone()));
        }
        Response::Promise(report) => {
            let mut statement = report.promise.statement.clone();
            statement.headers.clear();
            report.promise = byzantine_voter.attest(statement);
            (report.pending, report.proposal) = (Vec::new(), None);
        }
        Response::Record(record) => {
            **record = SlotReport {
                slot: record.slot,
                certified: None,
                pending: Vec::new(),
                close_request: None,
                ..Default::default()
            };
        }
        _ => *response = Response::Recorded,
    }
}
