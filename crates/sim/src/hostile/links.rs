//! The adversary's links. It controls the network, so a delay is a request that it sends later.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Certificate, Context, Missing, Refusal, Request, Response, Slot, VoterIndex,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::views::VoterView;
use crate::simulation::Simulation;
use lnquorum_testkit::script::VoterLinks;

/// What the adversary shares with its links.
#[derive(Default)]
pub(super) struct LinkState {
    /// Every request that can change a voter or get an output.
    pub sent_requests: Vec<Request>,
    /// The probability that a voter crashes between a request and its sync.
    pub crash_probability: f64,
    /// The tip of each voter whose bitcoind receives no blocks.
    pub stalled_heights: BTreeMap<VoterIndex, u32>,
    /// The last certificate of each slot that the adversary did not deliver.
    pub hidden_certificates: BTreeMap<Slot, Arc<Certificate>>,
    /// Whether those arrive while a voter checks a step of another slot.
    pub is_interleaving: bool,
}

impl LinkState {
    /// Serves `request`. At one of its look-ups in the ledger, another worker commits the hidden
    /// certificates of the other slots.
    fn call_interleaved(
        &self,
        simulation: &Simulation,
        voter: VoterIndex,
        request: &Request,
    ) -> Option<Response> {
        let host = &mut simulation.get_machine(voter).host;
        (!host.is_down).then_some(())?;
        let (core, connection_epoch, now_s) = (&host.core, &*host.connection_epoch, host.now_s);
        let sender = simulation.keys.node.public_identity();
        let serve_request = |request, ledger: &dyn LedgerView, seed| {
            let rng = &mut StdRng::seed_from_u64(seed);
            core.handle_request(
                request,
                &mut Context {
                    sender,
                    connection_epoch,
                    now_s,
                    ledger,
                    rng,
                },
            )
        };
        let [seed, concurrent_seed]: [u64; 2] = simulation.get_rng().random();
        let (lookup_count, lookup_index) = (AtomicU32::new(0), simulation.draw_range(0..2));
        let (certificates, ledger) = (&self.hidden_certificates, &*host.ledger);
        let list_certificates = || {
            certificates
                .iter()
                .filter(|(slot, _)| Some(**slot) != request.slot())
        };
        let on_lookup = || {
            if lookup_count.fetch_add(1, Ordering::Relaxed) == lookup_index {
                for (_, certificate) in list_certificates() {
                    serve_request(
                        Request::Commit(certificate.clone()),
                        ledger,
                        concurrent_seed,
                    );
                }
            }
        };
        let view = VoterView {
            ledger: simulation.ledger.clone(),
            stalled_height: self.stalled_heights.get(&voter).copied(),
            on_lookup: &on_lookup,
        };
        let reply = serve_request(request.clone(), &view, seed);
        if lookup_count.into_inner() > lookup_index {
            let count = list_certificates().count() as u64;
            simulation.add_to_count("attacks/commits during a check of another slot", count);
        }
        let proof = host.disk.apply_writes(host.core.take_writes());
        host.core.release_replies(vec![reply], proof).pop()
    }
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
        let response = match request {
            Request::Propose { .. } if state.is_interleaving => {
                state.call_interleaved(simulation, voter, &request)
            }
            _ => simulation
                .get_machine(voter)
                .host
                .call(sender, request.clone()),
        }?;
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
