//! `approval propose`: from command-line values to a proposal file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, ScriptBuf};
use lnquorum_channel::invoice::compute_default_fee_limit_msat;
use lnquorum_console::{AdminError, Operator, WithdrawalOrder, follow_wallet, plan_withdrawal};
use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    AdminOperation, Approval, Cluster, Limits, Payment, Proposal, Settings, Slot,
};
use lnquorum_setup::{
    MAX_PROPOSAL_LIFETIME_S, Participant, ProposalFile, decode_invoice, get_unix_time_s,
};

use crate::commands::parse_hex;

#[derive(clap::Args)]
pub struct Args {
    /// This participant's directory.
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    proposal: ProposalArgs,
    #[command(subcommand)]
    admin_operation: AdminOperationArgs,
}

/// Where a new proposal goes, and how long it is valid.
#[derive(clap::Args)]
pub struct ProposalArgs {
    /// The proposal file to create.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The time in which to approve and use the proposal.
    #[arg(long, default_value_t = 86_400, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=MAX_PROPOSAL_LIFETIME_S))]
    expires_in_s: u64,
}

#[derive(clap::Subcommand)]
enum AdminOperationArgs {
    #[command(flatten)]
    Amend(Amendment),
    /// Allow one Lightning payment, with its retries and parts.
    Payment {
        /// The BOLT 11 invoice. Each console shows its payee, amount and description.
        #[arg(long, required_unless_present = "payment_hash")]
        invoice: Option<String>,
        /// A bare payment hash, in hex, instead of an invoice.
        #[arg(long, value_parser = parse_hex::<32>, conflicts_with = "invoice", requires = "amount_msat")]
        payment_hash: Option<[u8; 32]>,
        /// The amount for the recipient, unless the invoice has one.
        #[arg(long)]
        amount_msat: Option<u64>,
        /// What routing may cost in addition [default: 1% and at least 5000 for an invoice, else 0].
        #[arg(long, visible_alias = "max-fee-msat")]
        fee_limit_msat: Option<u64>,
    },
    /// Allow the node to give funds to the peer of the channel that it opens on one slot.
    Push {
        /// The slot of the new channel.
        #[arg(long)]
        slot: Slot,
        /// The amount for the peer.
        #[arg(long)]
        amount_msat: u64,
    },
    /// Allow one payment from the on-chain wallet or the fee reserve, from any number of outputs.
    Withdrawal {
        /// The recipient.
        #[arg(long)]
        address: Address<NetworkUnchecked>,
        /// The amount for the recipient.
        #[arg(long, required_unless_present = "all", conflicts_with = "all")]
        amount_sat: Option<u64>,
        /// Pay everything less the fees, from the wallet and the fee reserve's pool.
        #[arg(long)]
        all: bool,
        /// The largest total of the fees [default: twice the estimate, and at least 10000].
        #[arg(long)]
        max_fee_sat: Option<u64>,
        /// Spend only from the fee reserve's pool. Lower fee_reserve_sat to return fee outputs to it.
        #[arg(long)]
        fee_reserve: bool,
    },
    /// Give a withdrawal a new expiry. It keeps its inputs, so both approvals together pay once.
    Renewal {
        /// The withdrawal's proposal file.
        file: PathBuf,
    },
}

#[derive(clap::Subcommand)]
enum Amendment {
    /// Change policy limits.
    Limits {
        /// The limits to change, as in daily_spending_limit_sat=50000.
        #[arg(required = true, value_name = "NAME=VALUE")]
        assignments: Vec<String>,
    },
    /// Stop signing newly offered HTLCs. Settlements and closes continue.
    Suspend,
    /// End a suspension.
    Resume,
    /// Replace the node's key, which locks the old node out.
    NodeKey {
        /// The new node's identity file from `setup init`, or its public key.
        #[arg(value_parser = parse_identity)]
        key: PublicIdentity,
    },
    /// Add or remove keys that may close, sweep and punish.
    Watchtowers(KeyChanges),
    /// Add or remove keys that may only read and submit approved admin operations.
    Operators(KeyChanges),
    /// Replace the allowlist of addresses that a withdrawal may pay.
    WithdrawalAddresses {
        /// The complete new list.
        #[arg(required_unless_present = "any", conflicts_with = "any")]
        addresses: Vec<Address<NetworkUnchecked>>,
        /// Remove the allowlist.
        #[arg(long)]
        any: bool,
    },
}

#[derive(clap::Args)]
struct KeyChanges {
    /// An identity file or a public key to add. A watchtower's or operator's key changes its role.
    #[arg(long, value_parser = parse_identity, value_name = "KEY", required_unless_present = "remove")]
    add: Vec<PublicIdentity>,
    /// An identity file or a public key to remove.
    #[arg(long, value_parser = parse_identity, value_name = "KEY")]
    remove: Vec<PublicIdentity>,
}

pub async fn propose_admin_operation(args: Args) -> anyhow::Result<()> {
    let operator = Operator::load(&args.dir)?;
    let cluster = operator.cluster();
    let (admin_operation, amendments) = match args.admin_operation {
        AdminOperationArgs::Amend(amendment) => {
            let edit = |settings: &mut Settings| {
                edit_settings(cluster, settings, amendment)
                    .map_err(|error| AdminError::Refused(format!("{error:#}")))
            };
            operator.build_amendment(edit).await?
        }
        AdminOperationArgs::Payment {
            invoice: Some(text),
            amount_msat,
            fee_limit_msat,
            ..
        } => {
            let invoice = decode_invoice(cluster, &text)?;
            invoice.check_expiry(get_unix_time_s())?;
            let amount_msat = invoice.select_amount_msat(amount_msat)?;
            let payment = Payment {
                payment_hash: invoice.payment_hash,
                amount_msat,
                fee_limit_msat: fee_limit_msat
                    .unwrap_or(compute_default_fee_limit_msat(amount_msat)),
            };
            let invoice = invoice.text;
            (AdminOperation::PayInvoice { payment, invoice }, Vec::new())
        }
        AdminOperationArgs::Payment {
            invoice: None,
            payment_hash,
            amount_msat,
            fee_limit_msat,
        } => {
            let payment = Payment {
                payment_hash: payment_hash.context("expected --payment-hash")?,
                amount_msat: amount_msat.context("expected --amount-msat")?,
                fee_limit_msat: fee_limit_msat.unwrap_or(0),
            };
            (AdminOperation::Pay(payment), Vec::new())
        }
        AdminOperationArgs::Push { slot, amount_msat } => {
            (AdminOperation::Push { slot, amount_msat }, Vec::new())
        }
        AdminOperationArgs::Withdrawal {
            address,
            amount_sat,
            all,
            max_fee_sat,
            fee_reserve,
        } => {
            let order = WithdrawalOrder {
                script_pubkey: parse_address(cluster, address)?,
                accounts: match (fee_reserve, all) {
                    (true, _) => vec![Account::FeeReserve],
                    (false, true) => Account::WITHDRAWABLE.into(),
                    (false, false) => vec![Account::Wallet],
                },
                amount_sat,
                max_fee_sat,
            };
            let chain_tracker = follow_wallet(cluster, operator.ledger()).await?;
            if order.accounts.contains(&Account::FeeReserve) {
                report_fee_outputs(cluster, &chain_tracker);
            }
            let withdrawal = plan_withdrawal(cluster, &chain_tracker, &order).await?;
            (AdminOperation::Withdraw(withdrawal), Vec::new())
        }
        AdminOperationArgs::Renewal { file } => {
            let name = file.display().to_string();
            let bytes = std::fs::read(&file).with_context(|| format!("cannot read {name}"))?;
            let admin_operation = ProposalFile::parse(&bytes, &name)?
                .approval
                .proposal
                .admin_operation;
            ensure!(
                matches!(admin_operation, AdminOperation::Withdraw(_)),
                "{name} is not a withdrawal"
            );
            (admin_operation, Vec::new())
        }
    };
    args.proposal
        .write_proposal(&args.dir, cluster, admin_operation, amendments)
}

/// Returns the script of `address`, which must be on the manifest's network.
pub fn parse_address(
    cluster: &Cluster,
    address: Address<NetworkUnchecked>,
) -> anyhow::Result<ScriptBuf> {
    let network = cluster
        .manifest()
        .roster
        .get_network()
        .context("the manifest's network is unknown")?;
    ensure!(
        address.is_valid_for_network(network),
        "{} is not an address on {network}",
        address.assume_checked_ref()
    );
    Ok(address.assume_checked().script_pubkey())
}

impl ProposalArgs {
    /// Fails if the output file exists, because it may hold signatures.
    pub fn check_output(&self) -> anyhow::Result<()> {
        ensure!(
            !self.output.exists(),
            "{} exists; choose another --output",
            self.output.display()
        );
        Ok(())
    }

    /// Creates the proposal file and prints it. `directory` has the manifest of `cluster`.
    pub fn write_proposal(
        &self,
        directory: &Path,
        cluster: &Cluster,
        admin_operation: AdminOperation,
        amendments: Vec<Arc<Approval>>,
    ) -> anyhow::Result<()> {
        self.check_output()?;
        let proposal = Proposal {
            expires_at_s: get_unix_time_s() + self.expires_in_s,
            admin_operation,
        };
        let file = ProposalFile::new(cluster, proposal, amendments)?;
        file.save(&self.output)?;
        super::print_proposal(directory, cluster, &file)?;
        println!(
            "Wrote {}. Run `approval approve` on it on {} devices.",
            self.output.display(),
            cluster.threshold().k()
        );
        Ok(())
    }
}

fn edit_settings(
    cluster: &Cluster,
    settings: &mut Settings,
    amendment: Amendment,
) -> anyhow::Result<()> {
    match amendment {
        Amendment::Limits { assignments } => {
            settings.limits = edit_limits(&settings.limits, &assignments)?
        }
        Amendment::WithdrawalAddresses { addresses, any: _ } => {
            let (count, max_count) = (addresses.len(), Settings::MAX_WITHDRAWAL_SCRIPT_COUNT);
            ensure!(
                count <= max_count,
                "expected at most {max_count} addresses, got {count}"
            );
            settings.withdrawal_scripts = (addresses.into_iter())
                .map(|address| parse_address(cluster, address))
                .collect::<anyhow::Result<_>>()?;
        }
        Amendment::Suspend => settings.suspended = true,
        Amendment::Resume => settings.suspended = false,
        Amendment::NodeKey { key } => settings.node_key = key,
        Amendment::Watchtowers(changes) => {
            changes.apply(&mut settings.watchtower_keys, &mut settings.operator_keys)?
        }
        Amendment::Operators(changes) => {
            changes.apply(&mut settings.operator_keys, &mut settings.watchtower_keys)?
        }
    }
    Ok(())
}

impl KeyChanges {
    /// Changes the `keys` of one role. A key that is added or removed leaves `other_keys`.
    fn apply(
        self,
        keys: &mut Vec<PublicIdentity>,
        other_keys: &mut Vec<PublicIdentity>,
    ) -> anyhow::Result<()> {
        for key in &self.remove {
            ensure!(
                keys.contains(key) || other_keys.contains(key),
                "{key} is not a watchtower key or an operator key"
            );
        }
        keys.retain(|key| !self.remove.contains(key));
        other_keys.retain(|key| !self.remove.contains(key) && !self.add.contains(key));
        keys.extend(self.add);
        Ok(())
    }
}

/// Returns `limits` with each `NAME=VALUE` of `assignments` applied.
pub fn edit_limits(limits: &Limits, assignments: &[String]) -> anyhow::Result<Limits> {
    let mut limits = limits.clone();
    for assignment in assignments {
        let parsed = assignment
            .split_once('=')
            .and_then(|(name, value)| Some((name, value.parse::<serde_json::Value>().ok()?)));
        let (name, value) = parsed.with_context(|| {
            format!("expected NAME=INTEGER or NAME=BOOLEAN, got {assignment:?}")
        })?;
        let mut fields = serde_json::to_value(&limits)?;
        fields[name] = value;
        limits = serde_json::from_value(fields).with_context(|| format!("cannot set {name}"))?;
    }
    Ok(limits)
}

fn parse_identity(text: &str) -> Result<PublicIdentity, String> {
    text.parse()
        .or_else(|_| match Participant::load(Path::new(text)) {
            Ok(participant) => Ok(participant.identity),
            Err(error) => Err(format!(
                "expected a public key or an identity file: {error}"
            )),
        })
}

/// Tells the operator about the part of the fee reserve that no withdrawal can spend.
fn report_fee_outputs(cluster: &Cluster, ledger: &dyn LedgerView) {
    let split_sat: u64 = [Account::FeeOutput, Account::FeeChange]
        .map(|account| ledger.get_balance_sat(cluster.get_script(account)))
        .iter()
        .sum();
    if split_sat > 0 {
        eprintln!(
            "{split_sat} sat of the fee reserve are in fee outputs, which this withdrawal does NOT spend. \
             To withdraw them, lower fee_reserve_sat, and wait until a watchtower has returned them to the pool."
        );
    }
}
