//! What a host without a link learns from the data log in slot 0.

use std::process::Command as Shell;

use futures::future::try_join_all;
use lnquorum_node::control::{ChannelPhase, Invoice, Request};
use lnquorum_protocol::{DataLog, PAYMENT_SLOT};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{HtlcChange, Payment, Resolution};

use super::accounting::{FEE_MSAT, SET_DEFAULT_FEE, assert_required_fee};
use super::fixture::{FORWARD_MSAT, Fixture, wait_until};

pub async fn create_invoice(fixture: &Fixture) -> Invoice {
    let amount_msat = FORWARD_MSAT;
    (fixture
        .control
        .call(Request::CreateInvoice { amount_msat })
        .await)
        .unwrap()
}

pub async fn pay_invoice(fixture: &Fixture, invoice: &Invoice) -> HtlcChange {
    fixture.wait_until_ready().await;
    let payment = Payment {
        payment_hash: Some(invoice.payment_hash),
        amount_msat: invoice.amount_msat,
        forward: None,
        ..fixture.build_forward(Resolution::Hold).await
    };
    (fixture.wait_for_outcome(fixture.send_payment(payment).await)).await
}

/// Waits until the voters' log satisfies `is_reached`, and returns its next index.
pub async fn wait_for_log(fixture: &Fixture, is_reached: impl Fn(&DataLog) -> bool) -> u64 {
    let reader = fixture.connect_watchtower().await;
    wait_until("a state of the data log", async || {
        reader.read_record(PAYMENT_SLOT).await.ok()?;
        let log = reader.get_state(PAYMENT_SLOT)?.payments.data_log.clone()?;
        is_reached(&log).then(|| log.get_next_index())
    })
    .await
}

/// Creates invoices until every entry that the log has now is trimmed.
pub async fn trim_log(fixture: &Fixture) {
    create_invoice(fixture).await;
    let next_index = wait_for_log(fixture, |_| true).await;
    for _ in 0..8 {
        let create = |_| {
            fixture
                .control
                .call::<Invoice>(Request::CreateInvoice { amount_msat: 1 })
        };
        try_join_all((0..128).map(create)).await.unwrap();
    }
    create_invoice(fixture).await;
    wait_for_log(fixture, |log| log.get_first_index() >= next_index).await;
}

async fn restart_without_disk(fixture: &mut Fixture) {
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    fixture.wait_for_watchtower_state(true).await;
    // The control socket answers before the node has read its channels and the log from the voters.
    fixture.wait_until_ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fees_and_invoices_survive_the_disk_and_an_invoice_is_paid_once() {
    let mut fixture = Fixture::start().await;
    let paid = create_invoice(&fixture).await;
    assert_eq!(pay_invoice(&fixture, &paid).await, HtlcChange::Fulfilled);
    fixture.run_command(SET_DEFAULT_FEE).await.unwrap();
    let unpaid = create_invoice(&fixture).await;
    let cancelled = create_invoice(&fixture).await;
    let cancel =
        |invoice: &Invoice| format!("invoice cancel {}", hex::encode(invoice.payment_hash));
    let output = fixture.run_command(&cancel(&cancelled)).await.unwrap();
    assert!(output.contains("\"cancelled\""), "{output}");
    let message = fixture.run_command(&cancel(&paid)).await.unwrap_err();
    assert!(message.contains("has accepted a payment"), "{message}");
    wait_for_log(&fixture, |log| {
        let mut windows = log
            .iter_from(0)
            .flat_map(|ciphertext| ciphertext.windows(32));
        assert!(windows.all(|bytes| {
            let hash = lnquorum_channel::compute_payment_hash(bytes.try_into().unwrap());
            hash != unpaid.payment_hash && bytes != paid.payment_hash
        }));
        true
    })
    .await;

    restart_without_disk(&mut fixture).await;
    assert!(!fixture.control.get_info().await.unwrap().lacks_fee_policy);
    assert_required_fee(&fixture, FEE_MSAT).await;
    assert_eq!(pay_invoice(&fixture, &paid).await, HtlcChange::Failed);
    assert_eq!(pay_invoice(&fixture, &cancelled).await, HtlcChange::Failed);
    assert_eq!(pay_invoice(&fixture, &unpaid).await, HtlcChange::Fulfilled);
    restart_without_disk(&mut fixture).await;
    assert_eq!(pay_invoice(&fixture, &unpaid).await, HtlcChange::Failed);
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_that_has_missed_trimmed_records_cancels_its_invoices() {
    let mut fixture = Fixture::start().await;
    fixture.run_command(SET_DEFAULT_FEE).await.unwrap();
    let invoice = create_invoice(&fixture).await;
    fixture.cluster.kill(Process::Node);
    let [data, old] = ["node/data", "old"].map(|name| fixture.cluster.directory().join(name));
    assert!(
        (Shell::new("cp")
            .arg("-a")
            .args([&data, &old])
            .status()
            .unwrap())
        .success()
    );
    fixture.start_node().await;
    fixture.wait_for_watchtower_state(true).await;
    assert_eq!(pay_invoice(&fixture, &invoice).await, HtlcChange::Fulfilled);
    trim_log(&fixture).await;
    let recent = create_invoice(&fixture).await;

    fixture.cluster.kill(Process::Node);
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&old, &data).unwrap();
    // The second start finds the cancellation in the store, which `create_invoice` waits for.
    for _ in 0..2 {
        fixture.cluster.kill(Process::Node);
        fixture.start_node().await;
        fixture.wait_for_watchtower_state(true).await;
        assert_eq!(pay_invoice(&fixture, &invoice).await, HtlcChange::Failed);
        create_invoice(&fixture).await;
    }
    assert_eq!(pay_invoice(&fixture, &recent).await, HtlcChange::Fulfilled);
    assert_required_fee(&fixture, FEE_MSAT).await;

    // An empty disk lacks the fees too, also after a restart, which `status` reports until `fees set`.
    restart_without_disk(&mut fixture).await;
    for _ in 0..2 {
        assert!(fixture.control.get_info().await.unwrap().lacks_fee_policy);
        // `status` omits the node's problems if the node answers late.
        wait_until("the problem no_routing_fees", async || {
            let status = fixture.run_command("status --json").await.ok()?;
            status.contains("no_routing_fees").then_some(())
        })
        .await;
        fixture.run_command("history").await.unwrap();
        fixture.cluster.kill(Process::Node);
        fixture.start_node().await;
        fixture.wait_until_ready().await;
    }
    fixture.run_command(SET_DEFAULT_FEE).await.unwrap();
    assert!(!fixture.control.get_info().await.unwrap().lacks_fee_policy);
}

#[tokio::test(flavor = "multi_thread")]
async fn close_request_survives_the_disk() {
    let mut fixture = Fixture::start().await;
    create_invoice(&fixture).await;
    let next_index = wait_for_log(&fixture, |_| true).await;
    // Without its peer, the channel gets no step that would record the request.
    let address = fixture.cluster.get_node_config().peer_listen;
    let unused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    fixture.proxy.set_node_address(unused.local_addr().unwrap());
    fixture.cluster.kill(Process::Node);
    fixture.start_node().await;
    fixture.wait_for_summary(fixture.outgoing, |_| true).await;
    tokio::select! {
        result = fixture.control.close_channel(fixture.outgoing, false) => {
            assert!(result.is_err(), "{result:?}");
        }
        _ = wait_for_log(&fixture, |log| log.get_next_index() > next_index) => {}
    }
    wait_for_log(&fixture, |log| log.get_next_index() > next_index).await;

    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.proxy.set_node_address(address);
    drop(unused);
    fixture.start_node().await;
    fixture.wait_for_closing(fixture.outgoing).await;
    let other = fixture.wait_for_summary(fixture.incoming, |_| true).await;
    assert_eq!(other.phase, ChannelPhase::Ready);
}
