//! Routes that would cost a second channel if the node left them alone.

use lnquorum_node::control::Invoice;
use lnquorum_protocol::{Operation, Route};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{Command, ConnectionAction, Payment, Resolution};
use lnquorum_testkit::script::Coordinator;

use super::fixture::{FORWARD_MSAT, Fixture, wait_until};

const WITNESS: u8 = 6;

/// The lost process has sent a route to one voter, which is down during the takeover. The incoming
/// peer stays offline, so no later step supersedes that one.
#[tokio::test]
async fn successor_cancels_the_ticket_of_a_pending_route() {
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
    let route = Route {
        slot: fixture.wait_until_idle(fixture.outgoing, 0).await.slot,
        ticket: 7,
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
    let propose_route = move || {
        let mut lost_process = Coordinator::connect(&directory).unwrap();
        lost_process.fetch_state(incoming_slot).unwrap();
        let operations = vec![Operation::RouteHtlc { htlc_id: 0, route }];
        let step = lost_process.prepare_step(incoming_slot, operations);
        lost_process.targets = vec![WITNESS];
        assert_eq!(lost_process.collect_votes(&step).refusals, []);
    };
    tokio::task::spawn_blocking(propose_route).await.unwrap();
    fixture.cluster.kill(Process::Voter(WITNESS));
    fixture.start_node().await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
    fixture.cluster.start(Process::Voter(WITNESS)).unwrap();

    fixture.ledger.mine(11).await.unwrap();
    let watchtower = fixture.connect_watchtower().await;
    wait_until("the cancellation of the ticket", async || {
        let certified = watchtower.read_record(route.slot).await.ok()?.certified?;
        let tickets = &certified.state.get_channel().unwrap().tickets;
        (!tickets.is_unused(route.ticket)).then_some(())
    })
    .await;
    fixture.wait_until_idle(fixture.outgoing, 0).await;
}
