//! Many zero-fee channels that close at once in a fee spike, with an empty wallet.

use std::time::{Duration, Instant};

use bitcoin::{Amount, Network, OutPoint, ScriptBuf, TxOut};
use futures::future::join_all;
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Cluster, Limits};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, Process};
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{ChannelAction, ChannelEvent, Command, ConnectionAction, Resolution};

use super::ledger_account::{find_output, sum_gross_balance_sat};
use super::scenario::CONTEST_DELAY_BLOCKS;
use crate::admin::{approve_file, build_external_address, run_command};
use crate::node::fixture::{FUNDING_SAT, Fixture, PUSH_SAT};

const SPIKE_SAT_PER_VB: u64 = 20;
/// Less than the fee of one close.
const RESERVE_PER_CHANNEL_SAT: u64 = 5_000;
/// While the mempool is empty, a contest delay passes at doubling intervals, so that the sweep catches up.
const IDLE_POLL_COUNTS: std::ops::Range<u32> = 16..300;
const OPENING_BATCH_SIZE: usize = 20;
/// Its budget is a fee output of 8,000 sat, which buys about 11 sat/vB.
const FORWARD_SAT: u64 = 12_000;
const FORWARDS_PER_CHANNEL: usize = 25;
/// An upper bound on the commitment, anchor spend, sweep and share of the drain of one channel.
const MAX_CLOSE_VSIZE: u64 = 650;

/// Has `peer_indexes` open at least `count` channels in turn, and returns their ids and funding outpoints.
async fn open_peer_channels(
    fixture: &Fixture,
    peer_indexes: &[u32],
    count: usize,
) -> Vec<(ChannelId, OutPoint)> {
    let open_channel = async |peer_index| {
        let request_id = fixture.allocate_id();
        let (funding_sat, push_msat) = (FUNDING_SAT, PUSH_SAT * 1000);
        fixture
            .send_command(Command::OpenChannel {
                peer_index,
                request_id,
                funding_sat,
                push_msat,
            })
            .await;
        let select = |channel_id, event: &ChannelEvent| match *event {
            ChannelEvent::Funded {
                request_id: id,
                funding_outpoint,
            } if id == Some(request_id) => Some((channel_id, funding_outpoint)),
            _ => None,
        };
        fixture.wait_for_event("funding_signed", select).await
    };
    let mut channels = Vec::new();
    while channels.len() < count {
        let openings = (peer_indexes.iter().cycle().take(OPENING_BATCH_SIZE))
            .map(|index| open_channel(*index));
        channels.extend(join_all(openings).await);
        fixture
            .confirm_channel(channels[channels.len() - 1].0)
            .await;
    }
    channels
}

async fn open_channels(count: usize, reserve_sat: u64) -> (Fixture, Vec<ChannelId>, Vec<OutPoint>) {
    let fixture = Fixture::resume(
        |options| {
            // All of the deposit stays in the pool.
            options.limits = Limits {
                fee_reserve_sat: 0,
                ..Limits::default()
            };
            (options.funds_fee_reserve, options.starts_watchtower) = (false, true);
        },
        async |_| {},
        &[],
    )
    .await;
    let channels = open_peer_channels(&fixture, &[0, 1], count).await;
    let deposit = TxOut {
        value: Amount::from_sat(reserve_sat),
        script_pubkey: get_script(&fixture, Account::FeeReserve),
    };
    fixture.ledger.fund(&[deposit]).await.unwrap();
    let behavior = Behavior {
        mining_sat_per_vb: SPIKE_SAT_PER_VB,
        ..Behavior::default()
    };
    fixture.ledger.set_behavior(&behavior).await.unwrap();
    fixture.ledger.mine(1).await.unwrap();
    let (ids, outpoints) = channels.into_iter().unzip();
    (fixture, ids, outpoints)
}

fn get_script(fixture: &Fixture, account: Account) -> ScriptBuf {
    let manifest = fixture
        .cluster
        .load_coordinator(Name::Node)
        .unwrap()
        .manifest;
    Cluster::new(manifest).unwrap().get_script(account).clone()
}

async fn count_confirmed_spends(fixture: &Fixture, outpoints: &[OutPoint]) -> usize {
    let spends = fixture.ledger.get_spends(outpoints).await.unwrap();
    spends
        .iter()
        .flatten()
        .filter(|spend| spend.height.is_some())
        .count()
}

/// Without a split, one channel would close in each block.
#[tokio::test(flavor = "multi_thread")]
async fn the_watchtower_splits_the_reserve_for_the_closes_that_wait() {
    let (fixture, ids, outpoints) = open_channels(40, 10_000_000).await;
    let behavior = Behavior::from_flat_feerate(SPIKE_SAT_PER_VB as u32);
    fixture.ledger.set_behavior(&behavior).await.unwrap();
    for id in ids {
        // The request stays pending until the watchtower pays.
        let _ = fixture.control.close_channel(id, true).await;
    }
    for _ in 0..8 {
        let height = fixture.ledger.mine(1).await.unwrap();
        fixture.cluster.wait_for_watchtower(height).unwrap();
    }
    assert_eq!(count_confirmed_spends(&fixture, &outpoints).await, 40);
}

/// The reserve pays for only some of the closes. Their sweeps pay for the others.
async fn recover_channels(count: usize) {
    let reserve_sat = count as u64 * RESERVE_PER_CHANNEL_SAT;
    let (mut fixture, _, outpoints) = open_channels(count, reserve_sat).await;
    let lost = (3..7)
        .map(Process::Voter)
        .chain([Process::Node, Process::Watchtower]);
    lost.for_each(|process| fixture.cluster.kill(process));
    let (directory, url) = (
        fixture.cluster.directory().to_owned(),
        fixture.cluster.get_ledger_config().url,
    );
    let address = build_external_address(Network::Regtest);
    let start = "recover start --dir recovery --manifest device0/manifest.bin --devices 0,1,2";
    run_command(
        &directory,
        &format!("{start} --ledger-url {url} --output freeze"),
    );
    approve_file(&directory, "freeze", &[0, 1, 2]);
    run_command(&directory, "approval submit --dir device0 freeze");
    run_command(
        &directory,
        &format!("recover plan --dir recovery --destination {address} --yes --output plan"),
    );
    approve_file(&directory, "plan", &[0, 1, 2]);
    let path = directory.display();
    let arguments = vec![
        "recover".into(),
        "sweep".into(),
        "--slot-count=0".into(),
        format!("--dir={path}/recovery"),
        format!("--plan={path}/plan"),
    ];
    fixture.cluster.spawn("sweep", arguments).unwrap();

    let (ledger, mut previous_size, mut closed_count) = (fixture.ledger.clone(), 0, 0);
    let (mut idle_count, start_height) = (0u32, ledger.mine(0).await.unwrap());
    let status = loop {
        tokio::time::sleep(Duration::from_millis(300 + count as u64 / 2)).await;
        let sweep = fixture.cluster.get_child(Process::Other("sweep")).unwrap();
        if let Some(status) = sweep.poll_exit().unwrap() {
            break status;
        }
        let size = ledger.get_mempool_size().await.unwrap();
        idle_count = if size == 0 { idle_count + 1 } else { 0 };
        assert!(idle_count < IDLE_POLL_COUNTS.end, "the sweep has stalled");
        if std::mem::replace(&mut previous_size, size) == size && size > 0 {
            ledger.mine(1).await.unwrap();
        } else if IDLE_POLL_COUNTS.contains(&idle_count) && idle_count.is_power_of_two() {
            ledger.mine(CONTEST_DELAY_BLOCKS).await.unwrap();
        } else {
            continue;
        }
        let new_count = count_confirmed_spends(&fixture, &outpoints).await;
        let block_count = ledger.mine(0).await.unwrap() - start_height;
        if std::mem::replace(&mut closed_count, new_count) != new_count {
            println!("{new_count} channels closed after {block_count} blocks");
        }
    };
    assert!(status.success());
    let (destination, total_sat) = (
        address.script_pubkey(),
        reserve_sat + count as u64 * PUSH_SAT,
    );
    let fee_sat = total_sat - ledger.get_balance(&destination).await.unwrap().to_sat();
    println!("{fee_sat} sat of fees, and of change that is not worth its fee");
    assert_eq!(
        sum_gross_balance_sat(
            &ledger,
            &[destination, get_script(&fixture, Account::FeeReserve)],
            FUNDING_SAT
        )
        .await,
        total_sat
    );
    assert!(fee_sat <= count as u64 * MAX_CLOSE_VSIZE * SPIKE_SAT_PER_VB);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_closes_20_channels() {
    recover_channels(20).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn a_recovery_closes_2000_channels() {
    recover_channels(2_000).await;
}

/// Leaves a paid forward of [`FORWARD_SAT`] in each of `incomings`, whose peer is then offline. Returns their expiry.
async fn pay_forwards(fixture: &Fixture, incomings: &[(ChannelId, OutPoint)]) -> u32 {
    let outgoings = open_peer_channels(
        fixture,
        &[1],
        incomings.len().div_ceil(FORWARDS_PER_CHANNEL),
    )
    .await;
    let (mut expiry, mut held_payments) = (0, Vec::new());
    for (sources, &(outgoing, _)) in incomings.chunks(FORWARDS_PER_CHANNEL).zip(&outgoings) {
        fixture.wait_until_idle(outgoing, 0).await;
        let mut payment_ids = Vec::new();
        for &(incoming, _) in sources {
            let mut payment = fixture.build_forward(Resolution::Hold).await;
            let forward = payment.forward.as_mut().unwrap();
            (payment.amount_msat, expiry) = (FORWARD_SAT * 1000, payment.cltv_expiry);
            (forward.amount_msat, forward.channel_id) = (payment.amount_msat, outgoing);
            payment_ids.push(payment.payment_id);
            fixture
                .send_action(incoming, ChannelAction::AddHtlc(payment))
                .await;
        }
        fixture.wait_until_idle(outgoing, sources.len()).await;
        held_payments.push((outgoing, payment_ids));
    }
    let (peer_index, action) = (Some(0), ConnectionAction::GoOffline);
    fixture
        .send_command(Command::Connection { peer_index, action })
        .await;
    fixture.wait_for_peer_count(1).await;
    for (outgoing, payment_ids) in held_payments {
        for payment_id in payment_ids {
            let resolution = Resolution::Fulfill;
            fixture
                .send_action(
                    outgoing,
                    ChannelAction::ResolveHtlc {
                        payment_id,
                        resolution,
                    },
                )
                .await;
        }
        fixture.wait_until_idle(outgoing, 0).await;
    }
    expiry
}

/// The node is stopped, and the daily limit keeps the pool from paying. The estimate is a tenth of what blocks take.
async fn claim_forwards(count: usize) {
    let configure = |options: &mut ClusterOptions| {
        // One peer gets a quarter of the fee outputs, and each forward needs two.
        options.limits.fee_reserve_sat = count as u64 * 600_000;
        (
            options.limits.daily_fee_limit_sat,
            options.starts_watchtower,
        ) = (0, true);
    };
    let mut fixture = Fixture::resume(configure, async |_| {}, &[]).await;
    let incomings = open_peer_channels(&fixture, &[0], count).await;
    let expiry = pay_forwards(&fixture, &incomings).await;
    fixture.cluster.kill(Process::Node);
    let behavior = Behavior {
        mining_sat_per_vb: 10,
        ..Behavior::from_flat_feerate(1)
    };
    let ledger = &fixture.ledger;
    ledger.set_behavior(&behavior).await.unwrap();
    let mut height = ledger
        .mine(expiry - 14 - ledger.mine(0).await.unwrap())
        .await
        .unwrap();
    let funding_outpoints = Vec::from_iter(incomings.iter().map(|(_, outpoint)| *outpoint));
    let mut claim_count = 0;
    while claim_count < count {
        assert!(
            height < expiry,
            "only {claim_count} of {count} HTLCs are claimed at their expiry"
        );
        let start = Instant::now();
        fixture.cluster.wait_for_watchtower(height).unwrap();
        let pass_duration = start.elapsed();
        height = ledger.mine(1).await.unwrap();
        let closes = ledger.get_spends(&funding_outpoints).await.unwrap();
        let htlcs = Vec::from_iter(
            closes
                .iter()
                .flatten()
                .map(|close| find_output(close, FORWARD_SAT)),
        );
        claim_count = count_confirmed_spends(&fixture, &htlcs).await;
        let close_count = count_confirmed_spends(&fixture, &funding_outpoints).await;
        println!(
            "{} blocks left: {close_count} closes and {claim_count} claims, after a pass of {pass_duration:.1?}",
            expiry - height
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn budgets_pay_for_20_closes_that_are_due_in_one_block() {
    claim_forwards(20).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn budgets_pay_for_2000_closes_that_are_due_in_one_block() {
    claim_forwards(2_000).await;
}
