//! The call that reads the policy.

use lnquorum_protocol::Limits;

use super::Service;
use crate::error::CallResult;
use crate::proto;

impl Service {
    pub(super) async fn get_policy(&self, _: proto::GetPolicyRequest) -> CallResult<proto::Policy> {
        let settings = self.client.get_settings();
        let scripts = settings.withdrawal_scripts.iter();
        Ok(proto::Policy {
            version: settings.version,
            is_suspended: settings.suspended,
            limits: Some(format_limits(&settings.limits)),
            withdrawal_scripts: scripts.map(|script| script.to_bytes()).collect(),
        })
    }
}

fn format_limits(limits: &Limits) -> proto::Limits {
    // Destructures `limits`, so that a new limit cannot be omitted.
    macro_rules! convert_fields {
        ($($field:ident,)*) => {{
            let Limits { $($field,)* } = *limits;
            proto::Limits { $($field: $field.into(),)* }
        }};
    }
    convert_fields!(
        max_slot_count,
        min_contest_delay_blocks,
        max_contest_delay_blocks,
        max_dust_limit_sat,
        max_reserve_percent,
        min_feerate_per_kw,
        max_feerate_per_kw,
        max_dust_exposure_sat,
        min_expiry_gap_blocks,
        min_expiry_margin_blocks,
        max_expiry_distance_blocks,
        confirmation_depth,
        daily_spending_limit_sat,
        max_funding_fee_sat,
        anchor_reserve_sat,
        max_closing_fee_sat,
        max_claim_fee_percent,
        max_bump_feerate_per_kw,
        fee_reserve_sat,
        daily_fee_limit_sat,
        allowance_slot,
        small_forward_sat,
        daily_write_off_limit_sat,
        allow_anchor_channels,
        max_unbudgeted_sat,
    )
}
