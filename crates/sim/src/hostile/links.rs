//! The adversary's links. It controls the network, so a delay is a request that it sends later.

use std::cell::RefCell;
use std::rc::Rc;

use lnquorum_protocol::{Missing, Refusal, Request, Response, VoterIndex};

use crate::simulation::Simulation;
use lnquorum_testkit::script::VoterLinks;

/// What the adversary shares with its links.
#[derive(Default)]
pub(super) struct LinkState {
    /// Every request that can change a voter or get an output.
    pub sent_requests: Vec<Request>,
    /// The probability that a voter crashes between a request and its sync.
    pub crash_probability: f64,
}

pub(super) struct HostileLinks {
    pub simulation: Rc<Simulation>,
    pub state: Rc<RefCell<LinkState>>,
}

impl VoterLinks for HostileLinks {
    fn call(&mut self, voter: VoterIndex, request: Request) -> Option<Response> {
        let (simulation, mut state) = (&self.simulation, self.state.borrow_mut());
        let sender = simulation.keys.node.public_identity();
        // Writes become durable in order, so a request does not overtake the commit task's sync.
        let mut machine = simulation.get_machine(voter);
        machine.syncing_writes.is_none().then_some(())?;
        machine.host.now_s = simulation.get_time_s();
        drop(machine);
        let is_effective = request.slot().is_some() || matches!(request, Request::DeliverReport(_));
        if is_effective && state.sent_requests.last() != Some(&request) {
            state.sent_requests.push(request.clone());
        }
        if is_effective
            && !simulation.get_machine(voter).host.is_down
            && simulation.draw_bool(state.crash_probability)
        {
            let mut machine = simulation.get_machine(voter);
            machine.host.handle_request(sender, request);
            machine.syncing_writes = Some(machine.host.core.take_writes());
            drop(machine);
            simulation.crash_voter(voter);
            return None;
        }
        let response = simulation
            .get_machine(voter)
            .host
            .call(sender, request.clone())?;
        simulation.capture_response(voter, &request, &response);
        if let Response::Refused(refusal) = &response {
            let reason = match refusal {
                Refusal::Policy(violation) | Refusal::SignCheck { violation, .. } => {
                    violation.rule.name()
                }
                Refusal::NotYet(Missing::Evidence(rule, _)) => rule.name(),
                Refusal::NotYet(_) => "not yet",
                Refusal::Superseded(_) => "superseded",
                Refusal::NeedsBallot => "needs a ballot",
                Refusal::Conflict => "conflicting step",
                Refusal::Closing { .. } => "sign watermark",
                Refusal::UnknownNonce => "used nonce",
                _ => "invalid",
            };
            simulation.add_to_count(&format!("refusals/{reason}"), 1);
        }
        Some(response)
    }
}
