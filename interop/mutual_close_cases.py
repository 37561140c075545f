"""The broadcast and the fee of a mutual close on the reference node."""

import select
import signal
import struct

from checks import TIMEOUT_S, require_true, wait_until
from cluster import Cluster, mine_until
from node_actions import PUSH_MSAT, get_funding_spend, start_command, suspend_confirmations
from peer import PEER, PEER_SCRIPT
from registry import register_node_case
from taproot import Nonce
from wire_channel import (
    CLOSING_COMPLETE,
    CLOSING_SIG,
    SHUTDOWN,
    WireChannel,
    decode_tlvs,
    encode_tlv,
    prefix_u16_length,
)
from wire_setup import (
    open_ready_channel,
)


def sign_closing(channel: WireChannel, script: bytes = PEER_SCRIPT) -> tuple[bytes, int]:
    """Answers closing_complete, with a next closee nonce. Returns the signed transaction and its fee in sat."""
    body = channel.expect_message(CLOSING_COMPLETE)
    fee_offset = 32 + 36 + 2 + len(script)
    terms, record = body[: fee_offset + 12], decode_tlvs(body[fee_offset + 12 :])[7]
    fee_sat, lock_time = struct.unpack_from(">QI", body, fee_offset)
    node_msat, peer_msat = channel.peer.compute_state(PEER, -1)[0]
    outputs = sorted([(node_msat // 1000 - fee_sat, body[34:68]), (peer_msat // 1000, script)])
    spend, nonce = channel.peer.build_spend(0xFFFFFFFD, lock_time, outputs), channel.closee_nonce
    transaction = channel.peer.complete_spend(spend, nonce, record[:32], record[32:])
    channel.closee_nonce = Nonce()
    signature = encode_tlv(7, channel.peer.sign_spend(spend, nonce, record[32:]))
    channel.send_message(CLOSING_SIG, terms, signature, encode_tlv(22, channel.closee_nonce.encode_public()))
    return transaction, fee_sat


@register_node_case
def rebroadcast_evicted_mutual_close(cluster: Cluster) -> None:
    """https://github.com/lightningdevkit/rust-lightning/issues/2238

    The mempool drops the signed closing transaction, and the peer is offline. The node must broadcast it again.
    """
    channel = open_ready_channel(cluster, PUSH_MSAT)
    suspend_confirmations(cluster)
    channel.send_shutdown()
    txid = channel.obtain_closing(500)[::-1].hex()
    channel.socket.close()
    wait_until(lambda: get_funding_spend(channel), "the first broadcast")
    cluster.call_ledger("simevict", txid)
    cluster.call_ledger("simsetbehavior", {})
    mine_until(cluster, channel.is_funding_spent, "a second broadcast of the evicted closing transaction", 1)
    require_true(cluster.call_ledger("simgettransaction", txid), "expected the mutual close, got a force close")


@register_node_case
def rebroadcast_mutual_close_after_crash(cluster: Cluster) -> None:
    """The closing transactions of both roles are evicted while the node is down, and no peer returns."""
    closer, closee = open_ready_channel(cluster, PUSH_MSAT), open_ready_channel(cluster, PUSH_MSAT)
    suspend_confirmations(cluster)
    closer.send_shutdown()
    txids = [closer.obtain_closing(500)[::-1].hex()]
    with start_command(cluster, "channel", "close", closee.channel_id.hex()) as closing:
        closee.expect_message(SHUTDOWN)
        closee.send_shutdown()
        txids.append(closee.accept_close()[::-1].hex())
        closing.wait(TIMEOUT_S)
    cluster.stop_last_process(signal.SIGKILL)
    for txid in txids:
        cluster.call_ledger("simevict", txid)
    cluster.start_node()
    wait_until(lambda: all(cluster.call_ledger("simgettransaction", txid) for txid in txids), "both broadcasts")
    output = cluster.run_command("channel", "close", "--all", "--dir", cluster.node_directory)
    require_true(all(txid in output for txid in txids), f"expected the txids {txids}, got: {output}")


@register_node_case
def retry_rejected_mutual_close(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/265

    The mempool's minimum feerate rises before closing_sig arrives, and falls again. `channel close` must not
    report success without a broadcast, and the transaction must reach the ledger later.
    """
    channel = open_ready_channel(cluster, PUSH_MSAT)
    with start_command(cluster, "channel", "close", "--timeout-s", 10, channel.channel_id.hex()) as closing:
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        require_true(select.select([channel.socket], [], [], TIMEOUT_S)[0], "no closing_complete")
        cluster.call_ledger("simsetminfeerate", 5_000)
        sign_closing(channel)
        output = closing.communicate(timeout=TIMEOUT_S)[0]
    is_false_success = closing.returncode == 0 and not get_funding_spend(channel)
    channel.socket.close()
    cluster.call_ledger("simsetminfeerate", 250)
    result = f"channel close exited with {closing.returncode} and printed: {output}"
    mine_until(cluster, channel.is_funding_spent, f"a second broadcast of the rejected transaction; {result}", 1)
    require_true(not is_false_success, f"the ledger rejected the closing transaction, but {result}")


@register_node_case
def pay_relay_fee_for_long_script(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/6953

    The closer's fee must cover the size of the peer's script. BOLT 2 allows a witness program of 40 bytes.
    """
    channel, script = open_ready_channel(cluster, PUSH_MSAT), b"\x52\x28" + bytes(range(1, 41))
    with start_command(cluster, "channel", "close", channel.channel_id.hex()):
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown(script)
        transaction, _ = sign_closing(channel, script)
        cluster.broadcast_transaction(transaction)


@register_node_case
def raise_fee_of_unconfirmed_mutual_close(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/8391

    The estimate rises from 2 to 30 sat/vB while the peer stays connected. A repeated `channel close` must
    propose a higher fee with the peer's next closee nonce, so that the operator needs no force close.
    """
    channel = open_ready_channel(cluster, PUSH_MSAT)
    suspend_confirmations(cluster)
    with start_command(cluster, "channel", "close", channel.channel_id.hex()) as closing:
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        _, first_fee_sat = sign_closing(channel)
        closing.wait(TIMEOUT_S)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 30})
    cluster.mine_and_wait(12)
    with start_command(cluster, "channel", "close", channel.channel_id.hex()):
        message = f"expected a closing_complete above {first_fee_sat} sat, got no message within 20 s"
        require_true(select.select([channel.socket], [], [], 20)[0], message)
        sign_closing(channel)
        mine_until(cluster, channel.is_funding_spent, "the confirmation of the replacement", 1)


@register_node_case
def close_to_op_return(cluster: Cluster) -> None:
    """https://github.com/lightning/bolts/pull/1348

    The closer replaces its shutdown script with OP_RETURN, whose output then has the amount 0.
    """
    channel = open_ready_channel(cluster, 998_000_000)
    channel.send_shutdown()
    shutdown, script, nonce = channel.expect_message(SHUTDOWN), b"\x6a\x06" + bytes(6), Nonce()
    node_script, node_nonce, lock_time = shutdown[34:68], decode_tlvs(shutdown[68:])[8], cluster.get_height()
    spend = channel.peer.build_spend(0xFFFFFFFD, lock_time, [(0, script), (998_000, node_script)])
    terms = prefix_u16_length(script) + prefix_u16_length(node_script) + struct.pack(">QI", 2_000, lock_time)
    record = encode_tlv(7, channel.peer.sign_spend(spend, nonce, node_nonce) + nonce.encode_public())
    channel.send_message(CLOSING_COMPLETE, channel.channel_id, terms, record)
    records = decode_tlvs(channel.expect_message(CLOSING_SIG)[32 + len(terms) :])
    channel.peer.complete_spend(spend, nonce, records[7], node_nonce)
    mine_until(cluster, channel.is_funding_spent, "the mutual close", 1)
