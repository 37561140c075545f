//! Circuits that would cost a second channel if the node left them alone.

use lnquorum_node::control::Invoice;
use lnquorum_protocol::{Operation, PaymentCircuit, StepHeader};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{Command, ConnectionAction, Payment, Resolution};
use lnquorum_testkit::script::Coordinator;

use super::fixture::{FORWARD_MSAT, Fixture, wait_until};

const WITNESS: u8 = 6;

/// The lost process has sent a circuit to one voter, which is down during the takeover. The incoming
/// peer stays offline, so none of its updates supersedes that step. Returns its header and its circuit.
async fn restart_with_pending_circuit(is_closing: bool) -> (Fixture, StepHeader, PaymentCircuit) {
    let mut fixture = Fixture::start().await;
    let arguments = format!("invoice --amount-msat {}", 2 * FORWARD_MSAT);
    let invoice: Invoice =
        serde_json::from_str(&fixture.run_command(&arguments).await.unwrap()).unwrap();
    let part = Payment {
        payment_hash: Some(invoice.payment_hash),
        forward: None,
        ..fixture.build_forward(Resolution::Hold).await
    };
    fixture.send_payment(part).await;
    let incoming_slot = fixture.wait_until_idle(fixture.incoming, 1).await.slot;
    // Otherwise the node's steps for that budget compete with the circuit for its sequence number.
    let watchtower = fixture.connect_watchtower().await;
    wait_until("the admission of the part's budget", async || {
        let record = watchtower.read_record(incoming_slot).await.ok()?;
        let state = &record.certified?.state;
        state.iter_admitted_budgets(0, None).next().map(drop)
    })
    .await;
    let circuit = PaymentCircuit {
        slot: fixture.wait_until_idle(fixture.outgoing, 0).await.slot,
        offer_id: 7,
        amount_msat: FORWARD_MSAT,
        cltv_expiry: fixture.ledger.mine(0).await.unwrap() + 20,
    };
    let (peer_index, action) = (Some(0), ConnectionAction::GoOffline);
    fixture
        .send_command(Command::Connection { peer_index, action })
        .await;
    fixture.wait_for_peer_count(1).await;
    fixture.cluster.kill(Process::Node);
    let directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    let propose_circuit = move || {
        let mut lost_process = Coordinator::connect(&directory).unwrap();
        lost_process.fetch_state(incoming_slot).unwrap();
        let operations = vec![Operation::RouteHtlc {
            htlc_id: 0,
            circuit,
        }];
        let step = lost_process.prepare_step(incoming_slot, operations);
        lost_process.targets = vec![WITNESS];
        assert_eq!(lost_process.collect_votes(&step).refusals, []);
        step.signed.step.header
    };
    let header = tokio::task::spawn_blocking(propose_circuit).await.unwrap();
    fixture.cluster.kill(Process::Voter(WITNESS));
    if is_closing {
        watchtower.read_record(incoming_slot).await.unwrap();
        watchtower.force_close(incoming_slot).await.unwrap();
    }
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    (fixture, header, circuit)
}

#[tokio::test(flavor = "multi_thread")]
async fn pending_circuit_of_a_voter_that_returns_after_its_expiry_closes_no_channel() {
    let (mut fixture, header, circuit) = restart_with_pending_circuit(false).await;
    let watchtower = fixture.connect_watchtower().await;
    wait_until("the step that supersedes the route", async || {
        let certified = watchtower.read_record(header.slot).await.ok()?.certified?;
        (certified.state.sequence >= header.sequence).then_some(())
    })
    .await;
    let height = fixture.ledger.mine(30).await.unwrap();
    // Every close quorum then includes the witness.
    fixture.cluster.start(Process::Voter(WITNESS)).unwrap();
    (4..WITNESS).for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    fixture.cluster.start(Process::Watchtower).unwrap();
    fixture.cluster.wait_for_watchtower(height).unwrap();
    let outgoing = watchtower.read_record(circuit.slot).await.unwrap();
    assert!(outgoing.close_request.is_none(), "the channel is closing");
}

#[tokio::test]
async fn successor_cancels_the_offer_id_of_a_closing_channels_pending_circuit() {
    let (mut fixture, _, circuit) = restart_with_pending_circuit(true).await;
    fixture.cluster.start(Process::Voter(WITNESS)).unwrap();

    fixture.ledger.mine(11).await.unwrap();
    let watchtower = fixture.connect_watchtower().await;
    wait_until("the cancellation of the ticket", async || {
        let certified = watchtower.read_record(circuit.slot).await.ok()?.certified?;
        let offer_ids = &certified.state.get_channel().unwrap().offer_ids;
        (!offer_ids.is_unused(circuit.offer_id)).then_some(())
    })
    .await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
}
