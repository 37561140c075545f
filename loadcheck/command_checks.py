"""Checks the results of the node's commands against the messages and the ledger."""

import json
from collections import Counter, defaultdict

from channel_model import Htlc
from cluster_checks import START_TIME_S, describe_command
from node_checks import NodeChecks
from options import NODE_DISK_CHANGES, NODE_RESTARTS
from record import PEER, BlockReader, Event, Transaction, hash_bytes
from report import TIMED

PROBE_HASH = b"lnquorum probe without preimage."
CONFIRMATION_DEPTH = 3


def check_commands(node: NodeChecks) -> None:
    check_payments(node)
    check_invoices(node)
    check_wallet_commands(node)
    check_routing_fees(node)
    # docs/accounting.md#limits: the history is local to one disk.
    if not node.record.list_faults(*NODE_DISK_CHANGES):
        for event in node.events["history"]:
            check_history(node, event)


def is_paid(part: Htlc) -> bool:
    """A penalty takes back a part whose fulfillment was not irrevocable."""
    return part.outcome == "fulfilled" and (part.channel.close_kind != "breach" or part.final_time is not None)


def check_payments(node: NodeChecks) -> None:
    payments, unapproved_msat = defaultdict(list), 0
    for event in node.events["pay"]:
        payments[bytes.fromhex(event["payment_hash"])].append(event)
    for payment_hash, commands in payments.items():
        parts = node.outgoing[payment_hash]
        paid_msat = sum(part.amount_msat for part in parts if is_paid(part))
        unapproved_msat += 0 if commands[0]["is_approved"] else paid_msat
        context = payment_hash.hex(), commands[0]["amount_msat"], list(map(describe_command, commands)), parts
        node.require("a hash is paid once", paid_msat <= commands[0]["amount_msat"], *context)
        # docs/node.md#paying-once: a partly paid hash has exit status 1, and its error names the paid amount.
        if all(event["status"] == 1 and "is known to have got" not in event["stderr"] for event in commands):
            node.require("a payment with exit status 1 has no effect", not paid_msat, *context)
        for event in commands:
            if event["status"] == 0:
                is_valid = hash_bytes(bytes.fromhex(json.loads(event["stdout"])["preimage"])) == payment_hash
                is_complete = sum(part.amount_msat for part in parts if part.has_preimage) >= event["amount_msat"]
                node.require("a payment with exit status 0 is fulfilled", is_valid and is_complete, *context)
            is_pending = any((part.final_time or event["time"]) > event["time"] - 30 for part in parts)
            node.require(f"{TIMED}pay ends once its parts have", event["status"] is not None or is_pending, *context)
    limit_msat = 1000 * node.record.options["daily_spending_limit_sat"]
    node.require("payments without approval fit the daily limit", unapproved_msat <= limit_msat, unapproved_msat)
    for payment_hash, offers in node.outgoing.items():
        if offers and payment_hash != PROBE_HASH:
            is_backed = node.incoming.get(payment_hash) or payment_hash in payments
            node.require("an offered HTLC has an incoming HTLC or a command", is_backed, offers)


def check_invoices(node: NodeChecks) -> None:
    part_counts: Counter[int] = Counter()
    for invoice in (json.loads(event["stdout"]) for event in node.events["invoice"] if event["status"] == 0):
        parts = node.incoming[bytes.fromhex(invoice["payment_hash"])]
        if not any(part.has_preimage for part in parts):
            continue
        paid_msat = [part.amount_msat for part in parts if part.outcome == "fulfilled"]
        part_counts[len(paid_msat)] += 1
        # A penalty takes a part, and one without a budget may not be worth its claim.
        unclaimed_msat = sum(
            part.amount_msat
            for part in parts
            if part.outcome in (None, "timed out")
            if part.channel.close_kind == "breach" or not (part.is_budgeted() or node.is_active(part.channel))
        )
        is_complete = sum(paid_msat) + unclaimed_msat >= invoice["amount_msat"]
        node.require("a preimage is released only for the whole amount", is_complete, invoice, parts)
        is_paid_once = sum(paid_msat) - max(paid_msat, default=0) < invoice["amount_msat"]
        node.require("an invoice is paid once", is_paid_once, invoice, parts)
    node.report.figures["payments received, by parts"] = dict(part_counts)


def may_displace_withdrawal(node: NodeChecks, eviction: Event, spend: Transaction) -> bool:
    """Returns whether `spend` is a claim, or the node may have restarted since `eviction` and forgotten its inputs."""
    is_claim = any(node.ledger.get_script(outpoint) not in node.ledger.own_scripts for outpoint in spend.outpoints)
    return is_claim or any(
        eviction["start"] < fault["time"] + START_TIME_S and node.record.get_height(fault["start"]) < spend.height
        for fault in node.record.list_faults(*NODE_RESTARTS)
    )


def list_displaced_withdrawals(node: NodeChecks) -> set[int]:
    """Returns the amounts of evicted withdrawals that lost an input (docs/on-chain.md#unconfirmed-transactions)."""
    destination, amounts_sat = node.ledger.scripts["destination"], set[int]()
    for eviction in node.record.list_faults("eviction"):
        for transaction in (BlockReader(bytes.fromhex(text)).read_transaction(0) for text in eviction["detail"]):
            payments = {output for output in transaction.outputs if output[1] == destination}
            for spend in filter(None, map(node.ledger.get_spend, transaction.outpoints)):
                if payments.isdisjoint(spend.outputs) and may_displace_withdrawal(node, eviction, spend):
                    amounts_sat.update(value_sat for value_sat, _ in payments)
    return amounts_sat


def check_wallet_commands(node: NodeChecks) -> None:
    funded_amounts_sat = {channel.funding_sat for channel in node.channels.values()}
    for event in node.events["open"]:
        if event["status"] in (0, 1):
            is_consistent = (event["amount_sat"] in funded_amounts_sat) == (event["status"] == 0)
            name = "an opening confirms with exit status 0, and not with 1"
            node.require(name, is_consistent, describe_command(event), event["stdout"])
    outputs = (output for transaction in node.record.transactions for output in transaction.outputs)
    counts = Counter(value_sat for value_sat, script in outputs if script == node.ledger.scripts["destination"])
    displaced_amounts_sat = list_displaced_withdrawals(node)
    node.report.figures["evicted withdrawals whose input another transaction took"] = len(displaced_amounts_sat)
    # A recovery's payouts have the same destination.
    for amount_sat in {e["amount_sat"] for e in node.events["withdraw"]} | set(
        () if node.events["recovery"] else counts
    ):
        commands = [event for event in node.events["withdraw"] if event["amount_sat"] == amount_sat]
        statuses = {event["status"] for event in commands}
        allowed_counts = [1] if 0 in statuses else [0] if statuses <= {1} else [0, 1]
        if amount_sat in displaced_amounts_sat:
            allowed_counts.append(0)
        context = amount_sat, counts[amount_sat], list(map(describe_command, commands))
        name = "a withdrawal pays once with exit status 0, and not with 1"
        node.require(name, counts[amount_sat] in allowed_counts, *context)


def check_routing_fees(node: NodeChecks) -> None:
    for event in node.events["fees_show"]:
        allowed_msat = None
        for change in node.events["fees"]:
            if change["disk"] == event["disk"] and change["time"] < event["start"] and change["status"] != 1:
                if change["status"] == 0:
                    allowed_msat = {change["base_msat"]}
                elif allowed_msat:
                    allowed_msat.add(change["base_msat"])
        if event["status"] == 0 and allowed_msat:
            is_current = json.loads(event["stdout"])["default"]["base_msat"] in allowed_msat
            node.require("a change of the routing fees is durable", is_current, describe_command(event))


def check_history(node: NodeChecks, history: Event) -> None:
    totals_msat: Counter[str] = Counter()
    entries: dict[str, Counter[tuple[str, int]]] = defaultdict(Counter)
    for entry in history["entries"]:
        account = entry["channel_id"] if entry["account"] == "channel" else entry["account"]
        totals_msat[account] += entry["amount_msat"]
        if entry["payment_hash"]:
            entries[account][entry["payment_hash"], entry["amount_msat"]] += 1
    ledger, height = node.ledger, history["height"] - CONFIRMATION_DEPTH + 1
    balances_msat = {
        "wallet": 1000 * ledger.get_balance_sat({ledger.scripts["wallet"]}, height),
        "fee_reserve": 1000 * ledger.get_balance_sat(ledger.reserve_scripts, height),
    }
    for channel in node.channels.values():
        balances_msat[channel.id.hex()] = 0 if channel.spend else channel.compute_balance_msat()
        paid = [htlc for htlc in channel.htlcs.values() if htlc.outcome == "fulfilled"]
        keys = {h: (h.payment_hash.hex(), h.amount_msat * (1 if h.side == PEER else -1)) for h in paid}
        # An HTLC that the close resolves appears in the close's entries instead.
        is_forced = channel.close_kind not in (None, "mutual")
        required = Counter(keys[htlc] for htlc in paid if not is_forced or htlc.final_time)
        missing, extra = required - entries[channel.id.hex()], entries[channel.id.hex()] - Counter(keys.values())
        node.require("the history has each fulfilled HTLC once", not (missing or extra), channel, missing, extra)
    for account, expected_msat in balances_msat.items():
        context = account, f"expected {expected_msat}, got {totals_msat[account]}"
        node.require("an account's history sums to its balance", totals_msat[account] == expected_msat, *context)
