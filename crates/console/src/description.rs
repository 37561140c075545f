//! The text that a console shows before it signs. It is derived from the signed bytes alone.

use bitcoin::{Address, Script};
use lnquorum_channel::invoice::{DecodedInvoice, InvoiceDescription};
use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{AdminOperation, Cluster, Payment, Settings, Withdrawal, WithdrawalPart};
use lnquorum_setup::{ApprovalError, Fingerprint, Name, ProposalFile, decode_invoice};

/// Returns every field of the verified proposal in `file`, one a line. `fingerprint` is that of
/// the roster of `cluster`.
pub fn describe_proposal(
    cluster: &Cluster,
    fingerprint: Fingerprint,
    file: &ProposalFile,
    now_s: u64,
) -> Result<String, ApprovalError> {
    let proposal = &file.approval.proposal;
    let base = Settings::from_amendments(cluster, &file.amendments)?;
    let (title, mut fields) =
        describe_admin_operation(cluster, &base, &proposal.admin_operation, now_s)?;
    let approvers = file.list_approvers();
    let (required_count, names) = (cluster.threshold().k(), format_devices(approvers));
    let approvals = match file.approval.has_current_signatures(cluster) {
        true => format!("{} of {required_count} ({names})", approvers.len()),
        false => format!("0 of {required_count} (a rotation has invalidated those of {names})"),
    };
    fields.extend([
        build_field("expires", format_expiry(proposal.expires_at_s, now_s)),
        build_field("fingerprint", fingerprint.to_string()),
        build_field("proposal", hex::encode(cluster.hash_statement(proposal))),
        build_field("approvals", approvals),
    ]);
    let width = fields.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
    let lines = fields
        .iter()
        .map(|(name, value)| format!("  {name:<width$}  {value}\n"));
    Ok(format!("{title}\n{}", lines.collect::<String>()))
}

/// Returns the address of `script` on the manifest's network, or the script in hex if it has none.
pub fn format_address(cluster: &Cluster, script: &Script) -> String {
    let network = cluster.manifest().roster.get_network();
    let address = network.and_then(|network| Address::from_script(script, network).ok());
    address.map_or_else(
        || format!("script {}", script.to_hex_string()),
        |address| address.to_string(),
    )
}

/// Returns the names of `devices`, or `none`.
pub fn format_devices(devices: DeviceSet) -> String {
    let names: Vec<_> = devices
        .iter()
        .map(|device| Name::Device(device).to_string())
        .collect();
    if names.is_empty() {
        "none".into()
    } else {
        names.join(", ")
    }
}

type Field = (String, String);

fn build_field(name: impl ToString, value: impl ToString) -> Field {
    (name.to_string(), value.to_string())
}

fn describe_admin_operation(
    cluster: &Cluster,
    base: &Settings,
    admin_operation: &AdminOperation,
    now_s: u64,
) -> Result<(&'static str, Vec<Field>), ApprovalError> {
    Ok(match admin_operation {
        AdminOperation::Amend(settings) => {
            ("Amend the settings", list_changes(cluster, base, settings))
        }
        AdminOperation::Pay(payment) => ("Pay over Lightning", describe_payment(payment).into()),
        AdminOperation::PayInvoice { payment, invoice } => {
            let invoice = decode_invoice(cluster, invoice)
                .map_err(|error| ApprovalError::Invalid(error.to_string()))?;
            let fields = describe_invoice(&invoice, now_s)
                .into_iter()
                .chain(describe_payment(payment));
            ("Pay a Lightning invoice", fields.collect())
        }
        AdminOperation::Push { slot, amount_msat } => (
            "Give funds to the peer of a new channel",
            vec![
                build_field("slot", slot),
                build_field("amount", format_msat(*amount_msat)),
                build_field("peer", "any that the node chooses"),
            ],
        ),
        AdminOperation::Withdraw(withdrawal) => describe_withdrawal(cluster, withdrawal),
        AdminOperation::ObsoleteWithdrawal(withdrawal) => (
            "OBSOLETE: a withdrawal of an earlier release. Propose it again.",
            vec![
                build_field(
                    "address",
                    format_address(cluster, &withdrawal.script_pubkey),
                ),
                build_field("amount", format_sat(withdrawal.amount_sat)),
                build_field("fee limit", format_sat(withdrawal.max_fee_sat)),
                build_field("required input", withdrawal.required_input),
            ],
        ),
        AdminOperation::Freeze(freeze) => (
            "Freeze devices for recovery. They never vote on an update again.",
            vec![
                build_field("devices", format_devices(freeze.devices)),
                build_field("coordinator key", freeze.coordinator_key),
            ],
        ),
        AdminOperation::Recover(plan) => {
            let mut fields: Vec<_> = plan
                .commitments
                .iter()
                .map(|id| {
                    build_field(
                        format_args!("slot {}", id.slot),
                        format_args!(
                            "commitment {}, version {}",
                            id.number,
                            hex::encode(id.version)
                        ),
                    )
                })
                .collect();
            fields.extend([
                build_field("channels", plan.commitments.len()),
                build_field("devices", format_devices(plan.devices)),
                build_field("destination", format_address(cluster, &plan.destination)),
            ]);
            (
                "Force close these channels, and send ALL funds to the destination",
                fields,
            )
        }
    })
}

fn describe_payment(payment: &Payment) -> [Field; 3] {
    [
        build_field("payment hash", hex::encode(payment.payment_hash)),
        build_field("amount", format_msat(payment.amount_msat)),
        build_field("fee limit", format_msat(payment.fee_limit_msat)),
    ]
}

/// The payee's text is quoted and escaped, and precedes the other fields, so that it cannot pose as one.
fn describe_invoice(invoice: &DecodedInvoice, now_s: u64) -> [Field; 3] {
    [
        match &invoice.description {
            InvoiceDescription::Text(text) => build_field("description", format!("{text:?}")),
            InvoiceDescription::Hash(hash) => build_field("description hash", hex::encode(hash)),
        },
        build_field("payee", hex::encode(invoice.payee_id)),
        build_field(
            "invoice expires",
            format_expiry(invoice.expires_at_s, now_s),
        ),
    ]
}

fn describe_withdrawal(cluster: &Cluster, withdrawal: &Withdrawal) -> (&'static str, Vec<Field>) {
    let parts = &withdrawal.parts;
    let amounts_sat = (parts.iter()).map(|part| part.amount_sat.unwrap_or(part.sum_inputs_sat()));
    let mut amount = format_sat(amounts_sat.fold(0, u64::saturating_add));
    let mut title = match parts.iter().any(|part| part.account == Account::FeeReserve) {
        true => "Withdraw from the fee reserve, which pays for closes",
        false => "Withdraw from the wallet",
    };
    let transfers_sat = Vec::from_iter(
        (parts.iter()).filter_map(|part| withdrawal.find_transfer(part, cluster)?.amount_sat),
    );
    if parts.iter().any(|part| part.amount_sat.is_none()) {
        title = "Withdraw EVERYTHING from these accounts. Open channels need them for the fees of a force close.";
        amount += ", less the fees";
    }
    let mut fields = vec![
        build_field(
            "address",
            format_address(cluster, &withdrawal.script_pubkey),
        ),
        build_field("amount", amount),
        build_field("fee limit", format_sat(withdrawal.sum_max_fees_sat())),
        build_field("transactions", parts.len() + transfers_sat.len()),
    ];
    if !transfers_sat.is_empty() {
        let total_sat = transfers_sat.into_iter().fold(0, u64::saturating_add);
        fields.push(build_field(
            "transfer",
            format_args!(
                "{} go to the wallet first, which then pays the address",
                format_sat(total_sat)
            ),
        ));
    }
    for account in Account::ALL {
        let owned = parts.iter().filter(|part| part.account == account);
        let input_count: usize = owned.clone().map(|part| part.inputs.len()).sum();
        let input_sat = (owned.map(WithdrawalPart::sum_inputs_sat)).fold(0, u64::saturating_add);
        if input_count > 0 {
            fields.push(build_field(
                format_args!("from the {account}"),
                format_args!("{input_count} outputs with {}", format_sat(input_sat)),
            ));
        }
    }
    (title, fields)
}

fn list_changes(cluster: &Cluster, old: &Settings, new: &Settings) -> Vec<Field> {
    // Destructured, so that a new field cannot be signed without being shown.
    let Settings {
        version,
        node_key,
        watchtower_keys,
        operator_keys,
        suspended,
        limits,
        withdrawal_scripts,
    } = new;
    let mut fields = Vec::new();
    let mut add_change = |name: &str, old: String, new: String| {
        if old != new {
            fields.push(build_field(name, format_args!("{old} -> {new}")));
        }
    };
    add_change("version", old.version.to_string(), version.to_string());
    add_change(
        "suspended",
        old.suspended.to_string(),
        suspended.to_string(),
    );
    add_change("node key", old.node_key.to_string(), node_key.to_string());
    let (old_limits, new_limits) = (serde_json::json!(old.limits), serde_json::json!(limits));
    for (name, value) in new_limits.as_object().into_iter().flatten() {
        add_change(name, old_limits[name].to_string(), value.to_string());
    }
    for (role, old_keys, new_keys) in [
        ("watchtower", &old.watchtower_keys, watchtower_keys),
        ("operator", &old.operator_keys, operator_keys),
    ] {
        let removed = old_keys.iter().filter(|key| !new_keys.contains(key));
        fields.extend(removed.map(|key| build_field(format_args!("remove {role}"), key)));
        let added = new_keys.iter().filter(|key| !old_keys.contains(key));
        fields.extend(added.map(|key| build_field(format_args!("add {role}"), key)));
    }
    if *withdrawal_scripts != old.withdrawal_scripts {
        for (name, scripts) in [
            ("old withdrawal address", &old.withdrawal_scripts),
            ("new withdrawal address", withdrawal_scripts),
        ] {
            fields.extend(scripts.is_empty().then(|| build_field(name, "ANY")));
            fields.extend(
                scripts
                    .iter()
                    .map(|script| build_field(name, format_address(cluster, script))),
            );
        }
    }
    fields
}

fn format_sat(amount_sat: u64) -> String {
    format!(
        "{amount_sat} sat ({}.{:08} BTC)",
        amount_sat / 100_000_000,
        amount_sat % 100_000_000
    )
}

fn format_msat(amount_msat: u64) -> String {
    format!(
        "{amount_msat} msat ({}.{:03} sat)",
        amount_msat / 1000,
        amount_msat % 1000
    )
}

fn format_expiry(expires_at_s: u64, now_s: u64) -> String {
    let expiry = match expires_at_s > now_s {
        true => format!("in {}", format_duration(expires_at_s - now_s)),
        false => format!("EXPIRED {} ago", format_duration(now_s - expires_at_s)),
    };
    format!("{expiry} (Unix time {expires_at_s})")
}

fn format_duration(duration_s: u64) -> String {
    match duration_s {
        0..120 => format!("{duration_s} s"),
        _ => format!("{} h {} min", duration_s / 3600, duration_s % 3600 / 60),
    }
}

/// Parses distinct devices, as in `0,2` or `device0,device2`.
pub fn parse_devices(text: &str) -> Result<DeviceSet, String> {
    let mut devices = DeviceSet::EMPTY;
    for name in text.split(',') {
        let device = name.strip_prefix("device").unwrap_or(name).parse().ok();
        match device.filter(|device| *device < DeviceSet::CAPACITY && !devices.contains(*device)) {
            Some(device) => devices.insert(device),
            None => {
                return Err(format!(
                    "expected distinct devices, as in 0,2 or device0,device2, got {text:?}"
                ));
            }
        };
    }
    Ok(devices)
}
