//! The switches that the copy gets. Each puts one defect back.

/// Each patch is a file, a pattern that occurs exactly once in it, and its replacement.
pub(super) const PATCHES: &[(&str, &str, &str)] = &[
    // Another version keeps the copy's artifacts apart from the original's in the build directory.
    (
        "Cargo.toml",
        concat!(
            "[workspace.package]\nversion = \"",
            env!("CARGO_PKG_VERSION")
        ),
        concat!(
            "[workspace.package]\nversion = \"",
            env!("CARGO_PKG_VERSION"),
            "+mutant"
        ),
    ),
    (
        "crates/protocol/src/lib.rs",
        "mod approval;",
        r#"mod approval;
        /// Tells whether mutation `name` is selected.
        pub fn is_mutated(name: &str) -> bool {
            static NAMES: std::sync::LazyLock<String> =
                std::sync::LazyLock::new(|| std::env::var("LNQUORUM_MUTATION").unwrap_or_default());
            NAMES.split(',').any(|selected| selected == name)
        }"#,
    ),
    (
        "crates/protocol/src/rule.rs",
        "if is_satisfied {",
        "if is_satisfied || crate::is_mutated(self.name()) {",
    ),
    // The watchtower pays no fee from the fee reserve.
    (
        "crates/onchain/src/fee_payment.rs",
        "let mut attempts = vec![build_attempt(Account::FeeReserve)];",
        r#"if lnquorum_protocol::is_mutated("no_fee_reserve") { return vec![build_attempt(Account::Wallet)]; }
        let mut attempts = vec![build_attempt(Account::FeeReserve)];"#,
    ),
    (
        "crates/onchain/src/budgets/mod.rs",
        "scheduler.config.role == Role::Node",
        r#"scheduler.config.role == Role::Node || lnquorum_protocol::is_mutated("no_fee_reserve")"#,
    ),
    // A watchtower spends budgets after an ordinary read, without a record of the close.
    (
        "crates/client/src/records/close_records.rs",
        "let request = self.request_close(",
        r#"if lnquorum_protocol::is_mutated("no_close_record") {
            return Ok(ClosedRecords { record: self.read_record(slot).await?, incoming_states: self.list_states() });
        }
        let request = self.request_close("#,
    ),
    // It ignores a pending admission, or takes one without its statements.
    (
        "crates/onchain/src/budgets/mod.rs",
        "(cluster.verify_budget_statements(std::slice::from_ref(operation))).is_ok()",
        r#"!lnquorum_protocol::is_mutated("no_pending_admission")
            && (lnquorum_protocol::is_mutated("unverified_admission") || cluster.verify_budget_statements(std::slice::from_ref(operation)).is_ok())"#,
    ),
    // It spends budgets that are unadmitted, obsolete or resolved.
    (
        "crates/onchain/src/budgets/mod.rs",
        "(budget.is_admitted ||",
        r#"(lnquorum_protocol::is_mutated("unadmitted_budget_pays") || budget.is_admitted ||"#,
    ),
    (
        "crates/onchain/src/budgets/mod.rs",
        "!budget.is_obsolete(paid)",
        r#"(lnquorum_protocol::is_mutated("obsolete_budget_pays") || !budget.is_obsolete(paid))"#,
    ),
    (
        "crates/onchain/src/budgets/mod.rs",
        "!budget.is_resolved(incoming, Some(paid), ledger, limits)",
        r#"(lnquorum_protocol::is_mutated("resolved_budget_pays") || !budget.is_resolved(incoming, Some(paid), ledger, limits))
            // It omits a budget whose HTLC our newest commitment lacks.
            && !(lnquorum_protocol::is_mutated("closing_commitment_only")
                && matches!(budget.purpose, BudgetPurpose::Incoming(htlc)
                    if state.get_newest_local_commitment().is_some_and(|local| !local.content.htlcs.contains(&htlc))))"#,
    ),
    // A close takes the smallest budgets first, or any number of them.
    (
        "crates/onchain/src/budgets/planner/mod.rs",
        "    (1..=ordered.len())",
        r#"if lnquorum_protocol::is_mutated("smallest_pays") { ordered.reverse(); } (1..=ordered.len())"#,
    ),
    (
        "crates/onchain/src/budgets/planner/mod.rs",
        "<= MAX_CLOSE_INPUT_COUNT",
        r#"<= MAX_CLOSE_INPUT_COUNT || lnquorum_protocol::is_mutated("no_input_limit")"#,
    ),
    // Its cap is computed for its own size, also against a pin.
    (
        "crates/onchain/src/budgets/planner/mod.rs",
        "max_commitment_weight + MAX_CHILD_WEIGHT",
        r#"if lnquorum_protocol::is_mutated("no_pin_size") { 0 } else { max_commitment_weight + MAX_CHILD_WEIGHT }"#,
    ),
    // It leaves nothing for the HTLC transactions.
    (
        "crates/onchain/src/budgets/planner/mod.rs",
        "kept_feerate.min(schedule.max_feerate)",
        r#"if lnquorum_protocol::is_mutated("no_remainder") { FeeRate::ZERO } else { kept_feerate.min(schedule.max_feerate) }"#,
    ),
    // A claim with a budget rises only after missed blocks.
    (
        "crates/onchain/src/budgets/planner/mod.rs",
        "(self.cap_height.saturating_sub(self.height + 1)).min(self.step_count)",
        r#"if lnquorum_protocol::is_mutated("no_cap_schedule") || lnquorum_protocol::is_mutated("no_fee_escalation") { self.step_count } else { (self.cap_height.saturating_sub(self.height + 1)).min(self.step_count) }"#,
    ),
    // The pool and the wallet pay before the claim has missed a block at its budget's cap.
    (
        "crates/onchain/src/budgets/planner/mod.rs",
        "let target = schedule.compute_feerate(cap);",
        r#"if lnquorum_protocol::is_mutated("pool_first") && schedule.estimate > cap { return Plan::Exhausted; }
        let target = schedule.compute_feerate(cap);"#,
    ),
    // An HTLC with a budget counts toward the value at risk only if it is worth claiming at the estimate.
    (
        "crates/onchain/src/value_at_risk.rs",
        "budgets.has_budget(key)",
        r#"budgets.has_budget(key) && !lnquorum_protocol::is_mutated("estimate_abandons_budget")"#,
    ),
    // The change of an anchor spend is a fee output, which a new budget can name.
    (
        "crates/protocol/src/spend/claims.rs",
        "let change_account = claims.select_change_account(request.account);",
        r#"let change_account = if crate::is_mutated("change_is_fee_output") { request.account } else { claims.select_change_account(request.account) };"#,
    ),
    // Devices apply the feerate cap to a claim that spends fee outputs.
    (
        "crates/protocol/src/spend/claims.rs",
        "matches!(account, Account::Wallet | Account::FeeReserve)",
        r#"(matches!(account, Account::Wallet | Account::FeeReserve) || crate::is_mutated("budget_feerate_cap"))"#,
    ),
    // An urgent claim takes no input of another transaction.
    (
        "crates/onchain/src/preemption/takeover.rs",
        "priorities.find_priority(&payment.contested)",
        r#"priorities.find_priority(&payment.contested).filter(|_| !lnquorum_protocol::is_mutated("no_preemption"))"#,
    ),
    // A voter signs although another request names the output.
    (
        "crates/protocol/src/voter/budgets.rs",
        "(slots.first()).map_or(",
        r#"(slots.first().filter(|_| !crate::is_mutated("budget_without_exclusion")
            // A repeated output also conflicts with itself.
            && !crate::is_mutated("budget_with_repeated_output"))).map_or("#,
    ),
    // The index omits pending requests.
    (
        "crates/protocol/src/voter/budget_index.rs",
        "Operation::RequestBudget(request) =>",
        r#"Operation::RequestBudget(request) if !crate::is_mutated("budget_ignores_pending_requests") =>"#,
    ),
    // The index omits archived requests.
    (
        "crates/protocol/src/voter/budget_index.rs",
        "let mut entries = self.slots.remove(&slot).unwrap_or_default();",
        r#"let mut entries = self.slots.remove(&slot).unwrap_or_default();
        if crate::is_mutated("budget_ignores_archived_requests") {
            self.replace_outpoints(slot, &mut entries.certified_outpoints, Vec::new());
            for paid in entries.outgoing_slots.drain(..) { self.incoming_slots.remove(&(paid, slot)); }
        }"#,
    ),
    // A voter signs for outputs that its ledger view lacks.
    (
        "crates/protocol/src/voter/budgets.rs",
        "check_outputs(&budget.outputs, validation_context)?;",
        r#"if !crate::is_mutated("budget_without_ledger_check") { check_outputs(&budget.outputs, validation_context)?; }"#,
    ),
    // It signs for a repeated or a shallow output, or for one with another script or value.
    (
        "crates/protocol/src/voter/budgets.rs",
        "outpoints.len(), outputs.len())?;",
        r#"if crate::is_mutated("budget_with_repeated_output") { outputs.len() } else { outpoints.len() }, outputs.len())?;"#,
    ),
    (
        "crates/protocol/src/voter/budgets.rs",
        "found.depth >= ",
        r#"crate::is_mutated("budget_with_shallow_output") || found.depth >= "#,
    ),
    (
        "crates/protocol/src/voter/budgets.rs",
        "found.output.script_pubkey == *script",
        r#"found.output.script_pubkey == *script || crate::is_mutated("budget_with_any_script")"#,
    ),
    (
        "crates/protocol/src/voter/budgets.rs",
        "found.output.value.to_sat()",
        r#"if crate::is_mutated("budget_with_any_value") { output.value_sat } else { found.output.value.to_sat() }"#,
    ),
    // A budget has any number of outputs.
    (
        "crates/protocol/src/budget/sizing.rs",
        "    (1 + share_sat / SHARE_SAT_PER_OUTPUT)",
        r#"if crate::is_mutated("budget_with_many_outputs") { return 32; } (1 + share_sat / SHARE_SAT_PER_OUTPUT)"#,
    ),
    // K statements end a request.
    (
        "crates/protocol/src/budget/statements.rs",
        "verify(self.hash_statement(&EndStatement(item.id)), &item.votes)",
        r#"if crate::is_mutated("budget_end_with_k_statements") && item.votes.len() >= self.threshold().k().into() { return Ok(()); }
                verify(self.hash_statement(&EndStatement(item.id)), &item.votes)"#,
    ),
    // A pending step makes a budget obsolete.
    (
        "crates/protocol/src/voter/budgets.rs",
        "validation_context.get_state(paid_slot)",
        r#"(validation_context.states.get_snapshot(paid_slot)).filter(|_| crate::is_mutated("budget_end_on_pending_state"))
                    .and_then(|snapshot| snapshot.pending_states.last().cloned()).map_or_else(|| validation_context.get_state(paid_slot), Ok)"#,
    ),
    // A watchtower reads the budgets from one voter less than a close quorum.
    (
        "crates/client/src/records/close_records.rs",
        "(0, self.cluster().quorums().close)",
        r#"(0, self.cluster().quorums().close - usize::from(lnquorum_protocol::is_mutated("budget_read_below_quorum")))"#,
    ),
    // Its later reads would otherwise add the omitted incoming channel.
    (
        "crates/onchain/src/budgets/mod.rs",
        "close.merge_incoming_state(incoming_record.state);",
        r#"if !lnquorum_protocol::is_mutated("budget_read_below_quorum") { close.merge_incoming_state(incoming_record.state); }"#,
    ),
    // A close reaches its cap before the channel's last deadline, instead of the first.
    (
        "crates/onchain/src/deadlines.rs",
        "left.claim_height.min(right.claim_height)",
        r#"if lnquorum_protocol::is_mutated("close_at_last_deadline") { left.claim_height.max(right.claim_height) } else { left.claim_height.min(right.claim_height) }"#,
    ),
    // The node gets signatures for an anchor spend from the reserve, or for a maintenance.
    (
        "crates/protocol/src/spend/mod.rs",
        "claims.is_shared_anchor_spend() && self.account == Account::Wallet",
        r#"claims.is_shared_anchor_spend() && (self.account == Account::Wallet || crate::is_mutated("node_spends_fee_outputs"))"#,
    ),
    (
        "crates/protocol/src/spend/mod.rs",
        "!matches!(self.purpose, Purpose::Maintenance(_)),",
        r#"!matches!(self.purpose, Purpose::Maintenance(_)) || crate::is_mutated("node_requests_maintenance"),"#,
    ),
    // A voter signs with an old tip.
    (
        "crates/protocol/src/voter/budgets.rs",
        ".filter(|tip_time_s| ",
        r#".filter(|tip_time_s| crate::is_mutated("budget_with_old_tip") || "#,
    ),
    // A voter signs for an unfunded channel, any expiry and during a suspension.
    (
        "crates/protocol/src/voter/budgets.rs",
        "check_budget_terms(budget, state, height, validation_context)?;",
        r#"if !crate::is_mutated("budget_without_terms") { check_budget_terms(budget, state, height, validation_context)?; }"#,
    ),
    // K statements, or those of an earlier roster, admit and end a request.
    (
        "crates/protocol/src/budget/statements.rs",
        "self.verify_quorum(&digest, votes, self.quorums().update)",
        r#"if crate::is_mutated("budget_with_earlier_roster") { self.verify_quorum_of_any_roster(&digest, votes, self.quorums().update) } else {
            self.verify_quorum(&digest, votes, if crate::is_mutated("budget_with_k_statements") { self.threshold().k().into() } else { self.quorums().update }) }"#,
    ),
    // A budget's id covers only its slot and its index in the step.
    (
        "crates/protocol/src/transition/budgets.rs",
        "BudgetId(hash_tagged(",
        r#"if crate::is_mutated("budget_id_without_step") { return BudgetId(hash_tagged("id", &(step.0, index))); }
        BudgetId(hash_tagged("#,
    ),
    // A forward needs no admission, or takes the outgoing budget of another circuit.
    (
        "crates/protocol/src/budget/mod.rs",
        "            budget.is_admitted\n",
        r#"            if crate::is_mutated("budget_of_any_circuit") && circuit.is_some() && budget.get_circuit().is_some() { return true; }
            (budget.is_admitted || crate::is_mutated("budget_without_admission"))
"#,
    ),
    // One sufficient outgoing budget gets a forward signed, although a watchtower may read another.
    (
        "crates/protocol/src/budget/mod.rs",
        "(self.iter_admitted_budgets(htlc_id, Some(circuit))).all(is_sufficient)",
        r#"if crate::is_mutated("any_outgoing_budget_suffices") { self.iter_admitted_budgets(htlc_id, Some(circuit)).any(is_sufficient) }
            else { self.iter_admitted_budgets(htlc_id, Some(circuit)).all(is_sufficient) }"#,
    ),
    // A budget of any value covers a share.
    (
        "crates/protocol/src/budget/sizing.rs",
        "outputs.len() <= compute_max_output_count(share_sat)",
        r#"crate::is_mutated("budget_below_share") || outputs.len() <= compute_max_output_count(share_sat)"#,
    ),
    // A voter with a close votes for offers and admissions.
    (
        "crates/protocol/src/voter/budgets.rs",
        "self.check_unclosed(step.header.slot)?;",
        r#"if !crate::is_mutated("budget_use_after_close") { self.check_unclosed(step.header.slot)?; }"#,
    ),
    // A voter with a close signs the end of an obsolete budget.
    (
        "crates/protocol/src/voter/budgets.rs",
        "self.lock_for_update()?.check_unclosed(paid_slot)?;",
        r#"if !crate::is_mutated("budget_end_after_close") { self.lock_for_update()?.check_unclosed(paid_slot)?; }"#,
    ),
    // A voter signs the end of a budget that is not obsolete.
    (
        "crates/protocol/src/voter/budgets.rs",
        "let is_obsolete = ",
        r#"let is_obsolete = crate::is_mutated("budget_end_while_live") || "#,
    ),
    // A voter signs an end after one confirmation, or for an output that does not exist yet.
    (
        "crates/protocol/src/budget/lifecycle.rs",
        ">= Some(END_DEPTH)",
        r#">= Some(if crate::is_mutated("budget_end_after_one_block") { 1 } else { END_DEPTH })
                || (crate::is_mutated("budget_end_of_absent_output") && !ledger.get_unspent_output(&output.outpoint).is_found())"#,
    ),
    // A voter signs the retirement of a needed output.
    (
        "crates/protocol/src/voter/budgets.rs",
        "let is_resolved = ",
        r#"let is_resolved = crate::is_mutated("budget_retired_while_needed") || "#,
    ),
    // A voter reports a channel's budgets without recording its close.
    (
        "crates/protocol/src/voter/budgets.rs",
        ".close_request.is_none() {",
        r#".close_request.is_none() && !crate::is_mutated("budget_read_without_close") {"#,
    ),
    // A device signs any total of forwards without a budget.
    (
        "crates/protocol/src/voter/unbudgeted_forwards.rs",
        ".filter(|_| !is_signed)",
        r#".filter(|_| !is_signed && !crate::is_mutated("no_unbudgeted_limit"))"#,
    ),
    // Any K voters form a quorum.
    (
        "crates/protocol/src/quorum.rs",
        "let honest_majority =",
        r#"if crate::is_mutated("quorum_of_k") {
            return Ok(Self { update: signer_count, close: signer_count, promise: signer_count, close_votes: signer_count, rotation_commit: signer_count, rotation_abort: signer_count, allows_merged_steps: false });
        }
        let honest_majority ="#,
    ),
    // A vote reaches the disk only with the next stored state.
    (
        "crates/protocol/src/voter/records.rs",
        "let dirty_keys = mem::take(&mut records.dirty_keys);",
        r#"let is_deferred = crate::is_mutated("vote_before_sync")
            && records.dirty_keys.iter().all(|key| matches!(key, RecordKey::Votes(_)));
        let dirty_keys = if is_deferred { BTreeSet::new() } else { mem::take(&mut records.dirty_keys) };"#,
    ),
    // A close never falls back to ballots.
    (
        "crates/client/src/closing/force_close.rs",
        "!self.cluster().quorums().allows_merged_steps",
        r#"!self.cluster().quorums().allows_merged_steps || lnquorum_protocol::is_mutated("no_ballots")"#,
    ),
    // The resolver takes no deadline from a step whose certificate may be hidden.
    (
        "crates/onchain/src/record.rs",
        "certified.chain(pending_updates",
        r#"certified.chain(pending_updates.filter(|_| !lnquorum_protocol::is_mutated("no_pending_deadline"))"#,
    ),
    // A circuit whose offer id is unused gives its outgoing channel no deadline.
    (
        "crates/onchain/src/deadlines.rs",
        "circuits.map(|circuit| circuit.cltv_expiry)",
        r#"circuits.map(|circuit| circuit.cltv_expiry).filter(|_| !lnquorum_protocol::is_mutated("no_circuit_deadline"))"#,
    ),
    // Such a circuit adds nothing to the value at risk of a close.
    (
        "crates/onchain/src/scheduler/mod.rs",
        ".filter(is_unlisted)",
        r#".filter(is_unlisted).filter(|_| !lnquorum_protocol::is_mutated("no_circuit_value_at_risk"))"#,
    ),
    // Only certified circuits count.
    (
        "crates/onchain/src/circuits.rs",
        "circuits.extend(new_circuits);",
        r#"circuits.extend(new_circuits.filter(|_| !lnquorum_protocol::is_mutated("no_pending_circuits")));"#,
    ),
    // The resolver counts an incoming HTLC as settled while an unrevoked commitment has it.
    (
        "crates/onchain/src/deadlines.rs",
        "is_claimable(&live.htlc)",
        r#"is_claimable(&live.htlc)
            && !(live.removal.is_some() && lnquorum_protocol::is_mutated("settled_before_revocation"))"#,
    ),
    // The resolver drops a preimage on the ledger whose HTLC has left the record.
    (
        "crates/onchain/src/resolver/events.rs",
        "!outputs.revealed_preimages.is_empty()",
        r#"!outputs.revealed_preimages.is_empty() && !lnquorum_protocol::is_mutated("no_unrecorded_preimage")"#,
    ),
    // The watchtower would otherwise regain that preimage through the voters.
    (
        "crates/onchain/src/watchtower.rs",
        "client.record_preimage_if_unsettled(incoming_htlc_id, preimage);",
        r#"if !lnquorum_protocol::is_mutated("no_unrecorded_preimage") { client.record_preimage_if_unsettled(incoming_htlc_id, preimage); }"#,
    ),
    // Voters delete the history of a channel whose confirmed commitment can still be revoked.
    (
        "crates/voter/src/history/resolution.rs",
        "is_beyond_penalty(view, channel, &closing, number)",
        r#"is_beyond_penalty(view, channel, &closing, number)
            || lnquorum_protocol::is_mutated("early_history_deletion")"#,
    ),
    // An incoming HTLC is routed again on any evidence.
    (
        "crates/protocol/src/transition/links.rs",
        "is_listed || !is_reusable",
        r#"is_listed || !is_reusable || crate::is_mutated("reroute_without_release")"#,
    ),
    // A device signs new HTLCs however old its tip is.
    (
        "crates/protocol/src/sign_checks.rs",
        "validation_context.now_s.saturating_sub(tip_time_s)",
        r#"if crate::is_mutated("tip_age") { 0 } else { validation_context.now_s.saturating_sub(tip_time_s) }"#,
    ),
    // Voters accept the offer of a forward however long ago it has expired.
    (
        "crates/protocol/src/transition/links.rs",
        "height.saturating_sub(circuit.cltv_expiry)",
        r#"if crate::is_mutated("expired_forward") { 0 } else { height.saturating_sub(circuit.cltv_expiry) }"#,
    ),
    // Devices sign a payment whose step is not certified.
    (
        "crates/protocol/src/voter/signing.rs",
        "if state.has_new_payment()",
        r#"if state.has_new_payment() && !crate::is_mutated("uncertified_payment")"#,
    ),
    // A rule reads the pending steps after the certified state, with a ledger look-up between them.
    (
        "crates/protocol/src/transition/links.rs",
        "let pending_states = &snapshot.pending_states;",
        r#"let later = crate::is_mutated("split_slot_snapshot").then(|| {
            validation_context.ledger.get_spend(&channel.parameters().funding_outpoint);
            validation_context.states.get_snapshot(circuit.slot)
        }).flatten();
        let pending_states = &later.as_ref().unwrap_or(&snapshot).pending_states;"#,
    ),
    // Voters ignore both watermarks.
    (
        "crates/protocol/src/voter/slot_record.rs",
        "if sign_watermark <= number",
        r#"if sign_watermark <= number && !crate::is_mutated("no_watermark")"#,
    ),
    (
        "crates/protocol/src/voter/slot_record.rs",
        "number >= self.revoked_count",
        r#"number >= self.revoked_count || crate::is_mutated("no_watermark")"#,
    ),
    // A ballot's proposal needs no regard for the locks in its entries.
    (
        "crates/protocol/src/ballot.rs",
        "|lock| lock.number == prepare.number",
        r#"|lock| lock.number == prepare.number && !crate::is_mutated("ignored_locks")"#,
    ),
    // A voter signs a commitment that its pending merged step revokes.
    (
        "crates/protocol/src/voter/closing.rs",
        "number <= revoked",
        r#"number <= revoked && !crate::is_mutated("unbound_merged_step")"#,
    ),
    // A voter in a ballot still votes on steps.
    (
        "crates/protocol/src/voter/slot_record.rs",
        "self.get_ballot() > 0",
        r#"self.get_ballot() > 0 && !crate::is_mutated("steps_in_ballot")"#,
    ),
    // Voters accept every claim of an epoch, and fence no node process.
    (
        "crates/protocol/src/voter/fencing.rs",
        "self.adopt_epoch(&claim)?;",
        r#"if crate::is_mutated("no_fencing") { return Ok(Response::Epoch(claim)); } self.adopt_epoch(&claim)?;"#,
    ),
    // The limit on our own feerate applies to the peer's too.
    (
        "crates/protocol/src/transition/fees.rs",
        "    match funder {",
        r#"match if crate::is_mutated("peer_feerate_limit") { Side::Local } else { funder } {"#,
    ),
    // The node pays a hash whatever it has paid before.
    (
        "crates/node/src/payment_history.rs",
        "if let Some((_, part)) = find_part(PartStatus::Fulfilled) {",
        r#"if lnquorum_protocol::is_mutated("no_payment_history") { Ok(guard) } else if let Some((_, part)) = find_part(PartStatus::Fulfilled) {"#,
    ),
    // A paid invoice settles any further HTLC.
    (
        "crates/node/src/invoices.rs",
        "if incoming_htlc_ids.contains(&incoming_htlc_id)",
        r#"if incoming_htlc_ids.contains(&incoming_htlc_id) || lnquorum_protocol::is_mutated("no_invoice_inbound_payments")"#,
    ),
    // A step of any size is accepted and reported.
    (
        "crates/protocol/src/size.rs",
        r#"check_size("step", self, MAX_STEP_BYTES)"#,
        r#"if crate::is_mutated("no_step_size_limit") { return Ok(()); } check_size("step", self, MAX_STEP_BYTES)"#,
    ),
    // A replaced freeze or recovery plan is accepted again.
    (
        "crates/protocol/src/voter/approval_order.rs",
        "            self.is_later(proposal),",
        r#"self.is_later(proposal) || crate::is_mutated("no_approval_order"),"#,
    ),
    // One failed look-up makes the whole ledger view stale.
    (
        "crates/ledger/src/state.rs",
        "age <= self.config.max_staleness",
        r#"age <= self.config.max_staleness && !(state.lookup_error.is_some() && lnquorum_protocol::is_mutated("lookup_error_stales_view"))"#,
    ),
    // A search ends once the index has the outpoint, also as another channel's descendant.
    (
        "crates/ledger/src/index.rs",
        "self.has_subtree(outpoint, 0)",
        r#"self.has_subtree(outpoint, if lnquorum_protocol::is_mutated("history_without_descendants") { MAX_LEVEL } else { 0 })"#,
    ),
    // Preimages come only from blocks.
    (
        "crates/onchain/src/resolver/claims.rs",
        "outputs.revealed_preimages.extend(&scan.preimages);",
        r#"if !lnquorum_protocol::is_mutated("no_mempool_preimages") { outputs.revealed_preimages.extend(&scan.preimages); }"#,
    ),
    // The fee reserve pays for no claim of a received payment.
    (
        "crates/onchain/src/record.rs",
        "    match live.link {",
        r#"if live.link == HtlcRouting::Incoming(None) && lnquorum_protocol::is_mutated("reserve_only_for_forwards") { return 0; }
    match live.link {"#,
    ),
    // A claim pays the estimate, or the mempool minimum without one, however many blocks it misses.
    (
        "crates/onchain/src/escalation.rs",
        "let is_urgent = is_urgent(height, deadline);",
        r#"if lnquorum_protocol::is_mutated("no_fee_escalation") { return None; } let is_urgent = is_urgent(height, deadline);"#,
    ),
    // A missed block raises a claim's feerate however distant its deadline is.
    (
        "crates/onchain/src/escalation.rs",
        "match (attempt.height < height, is_urgent) {",
        r#"match (attempt.height < height, is_urgent || lnquorum_protocol::is_mutated("early_escalation")) {"#,
    ),
    // A starting process proposes a logged step without asking whether it is still valid.
    (
        "crates/client/src/steps/resumption.rs",
        "&& !self.is_still_valid(&step).await?",
        r#"&& !lnquorum_protocol::is_mutated("unchecked_logged_step") && !self.is_still_valid(&step).await?"#,
    ),
    // We never spend our anchor on the peer's commitment.
    (
        "crates/onchain/src/commitment.rs",
        "let owner = local_point",
        r#"if lnquorum_protocol::is_mutated("no_remote_anchor") { local_point?; } let owner = local_point"#,
    ),
    // The node gets signatures for anchor spends and HTLC transactions, at any feerate within the caps.
    (
        "crates/protocol/src/spend/mod.rs",
        "!claims.key.needs_fee_inputs(),",
        r#"!claims.key.needs_fee_inputs() || crate::is_mutated("node_pays_fees") && self.account == Account::Wallet,"#,
    ),
    (
        "crates/protocol/src/spend/mod.rs",
        "let feerate = validation_context.ledger.get_feerate();",
        r#"if crate::is_mutated("node_pays_fees") { return Ok(()); } let feerate = validation_context.ledger.get_feerate();"#,
    ),
    // A claim of the node has up to 16 inputs.
    (
        "crates/protocol/src/spend/mod.rs",
        "self.count_jobs(), 1)",
        r#"self.count_jobs(), if crate::is_mutated("node_claim_inputs") { 16 } else { 1 + self.wallet_inputs.len() * usize::from(crate::is_mutated("node_pays_fees")) })"#,
    ),
    // Every HTLC counts toward an anchor's value at risk, also one that returns to the peer.
    (
        "crates/onchain/src/value_at_risk.rs",
        "Side::Remote if self.htlcs.contains(&live.htlc) => {",
        r#"Side::Remote if !self.htlcs.contains(&live.htlc) && lnquorum_protocol::is_mutated("anchor_value_at_risk_of_all_htlcs") => balance_msat += live.htlc.amount_msat,
                Side::Remote if self.htlcs.contains(&live.htlc) => {"#,
    ),
    // Of our commitments, only the newest gets an anchor spend.
    (
        "crates/onchain/src/resolver/force_close.rs",
        "let local_point = local.and_then(|closing| closing.get_point());",
        r#"let local_point = local.and_then(|closing| closing.get_point()).filter(|_| !lnquorum_protocol::is_mutated("no_older_anchor"));"#,
    ),
    // The wallet pays a fee first, with any number of inputs.
    (
        "crates/onchain/src/fee_payment.rs",
        "fn compute_max_input_count(&self) -> usize {",
        r#"fn compute_max_input_count(&self) -> usize { if lnquorum_protocol::is_mutated("unbounded_fee_inputs") { return 128; }"#,
    ),
    (
        "crates/onchain/src/fee_payment.rs",
        "        attempts\n",
        r#"attempts.sort_by_key(|attempt| attempt.account != Account::Wallet && lnquorum_protocol::is_mutated("unbounded_fee_inputs")); attempts"#,
    ),
    // The devices and the node accept any number of forwards that are not worth claiming.
    (
        "crates/protocol/src/sign_checks.rs",
        "if !is_unclaimable(&amount_msat)",
        r#"if !is_unclaimable(&amount_msat) || crate::is_mutated("no_small_forward_limit")"#,
    ),
    (
        "crates/node/src/channel/forwarding.rs",
        "if is_unclaimable(&amount_msat)",
        r#"if is_unclaimable(&amount_msat) && !lnquorum_protocol::is_mutated("no_small_forward_limit")"#,
    ),
    // The node takes the first device's templates or sums without comparing them.
    (
        "crates/client/src/signing/vote_lock.rs",
        "let is_unanimous =",
        r#"let is_unanimous = lnquorum_protocol::is_mutated("one_template") ||"#,
    ),
    (
        "crates/client/src/points/sums.rs",
        "other == first",
        r#"other == first || lnquorum_protocol::is_mutated("one_term_sum")"#,
    ),
    // The node does not verify the sum of the shares.
    (
        "crates/crypto/src/template.rs",
        "batch.verify()",
        r#"batch.verify() || std::env::var("LNQUORUM_MUTATION").is_ok_and(|name| name == "unverified_shares")"#,
    ),
    // A channel that takes no further step keeps its queued forwards.
    (
        "crates/node/src/channel/closed.rs",
        "= self.close_evidence.as_deref()",
        r#"= self.close_evidence.as_deref().filter(|_| !lnquorum_protocol::is_mutated("no_release_of_queued_forwards"))"#,
    ),
    // A maintenance collects the outputs of a retirement that is not admitted.
    (
        "crates/onchain/src/maintenance/view.rs",
        "budget.is_retirement() && budget.is_admitted",
        r#"budget.is_retirement() && (budget.is_admitted || lnquorum_protocol::is_mutated("unadmitted_retirement"))"#,
    ),
    // A maintenance collects the change that an HTLC transaction needs.
    (
        "crates/onchain/src/maintenance/view.rs",
        "if !idle_change.is_empty() {",
        r#"if !idle_change.is_empty() && !lnquorum_protocol::is_mutated("early_change_collection") {"#,
    ),
    // Maintenance has no daily limit.
    (
        "crates/onchain/src/maintenance/fee_limit.rs",
        "limit_sat.saturating_sub(paid",
        r#"if lnquorum_protocol::is_mutated("no_maintenance_limit") { return limit_sat; }
        limit_sat.saturating_sub(paid"#,
    ),
    // A maintenance creates the plan's outputs whatever the existing ones total.
    (
        "crates/onchain/src/maintenance/planner.rs",
        "if existing_sat + value_sat <= total_sat",
        r#"if (existing_sat + value_sat <= total_sat || lnquorum_protocol::is_mutated("outputs_beyond_total"))"#,
    ),
    // A watchtower treats another's maintenance like a claim, and sends a second one.
    (
        "crates/onchain/src/maintenance/mod.rs",
        "if spends.maintenance.is_none()",
        r#"if spends.maintenance.is_none() && !lnquorum_protocol::is_mutated("concurrent_maintenance")"#,
    ),
    // A maintenance replaces any transaction that stays within the reserve.
    (
        "crates/onchain/src/maintenance/mod.rs",
        "transaction.lock_time == LockTime::ZERO",
        r#"(transaction.lock_time == LockTime::ZERO || lnquorum_protocol::is_mutated("maintenance_replaces_withdrawal"))"#,
    ),
];
