//! Attacks that follow an amendment of the limits.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use lnquorum_protocol::{
    AdminOperation, AllowanceUpdate, Charge, ChargeSubject, Evidence, IncomingHtlcId, Limits,
    Operation, Request, Settings, Update,
};

use super::AttackResult;
use super::channel_attacks::trim_balance_as_dust;
use super::testbed::*;

/// Gives the voters `limits` as `version`, and returns those settings.
fn amend_limits(testbed: &mut Testbed, version: u32, limits: Limits) -> Settings {
    let settings = Settings {
        version,
        limits,
        ..testbed.node.settings.clone()
    };
    let approval =
        testbed.approve_admin_operation(AdminOperation::Amend(settings.clone()), &HONEST_DEVICES);
    testbed.send_to_voters(&Request::SubmitApproval(Arc::new(approval)));
    settings
}

/// The amendment makes the forward small, so that one of them exceeds the daily limit.
pub fn write_off_above_daily_limit(testbed: &mut Testbed) -> AttackResult {
    let limits = Limits {
        small_forward_sat: 2 * AMOUNT_SAT,
        ..testbed.node.settings.limits.clone()
    };
    testbed.node.settings = amend_limits(testbed, 1, limits);
    testbed.start_forward()?;
    testbed.mine_to_height(OUTGOING_EXPIRY);
    let (htlc_id, evidence) = (0, Evidence::WriteOff);
    let charge = Charge {
        subject: ChargeSubject::WriteOff(IncomingHtlcId { slot: 1, htlc_id }),
        amount_msat: AMOUNT_MSAT,
        valid_until_s: UNIX_EPOCH.elapsed().unwrap().as_secs() + 600,
    };
    testbed.node.update_allowances(AllowanceUpdate {
        charged: vec![charge],
        ..AllowanceUpdate::default()
    })?;
    let operations = vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        Operation::BarCircuits { htlc_id },
    ];
    testbed.node.submit(1, operations)?;
    testbed.send_update(1, Update::Fail { htlc_id })?;
    testbed.fulfill_forward()
}

/// Version 1 allows a dust limit above our balance, and version 2 restores the default.
pub fn open_under_older_settings(testbed: &mut Testbed) -> AttackResult {
    let limits = testbed.node.settings.limits.clone();
    let loose_limits = Limits {
        max_dust_limit_sat: 2 * AMOUNT_SAT,
        ..limits.clone()
    };
    testbed.node.settings = amend_limits(testbed, 1, loose_limits);
    amend_limits(testbed, 2, limits);
    trim_balance_as_dust(testbed)
}
