"""A proxy that gives one participant a bitcoind of its own, with faults."""

import time

from onchain_harness import CallProxy


class FaultyLedger:
    """Restarts the participant `name` behind a proxy. The node must not have started yet."""

    def __init__(self, cluster, name):
        self.cluster, self.is_warming_up, self.fixed_tip, self.intercept_call = cluster, False, None, None
        if name != "node":
            cluster.kill_participant(name)
        cluster.set_ledger_url(name, CallProxy(cluster, self.handle_call).url)
        if name != "node":
            cluster.start_participant(name)

    def fix_tip(self, height):
        """Reports `height` as the tip, until `fixed_tip` is None."""
        self.fixed_tip = {"blocks": height, "bestblockhash": self.cluster.call_ledger("getblockhash", height)}

    def handle_call(self, call, forward_call):
        intercept_call = self.intercept_call
        if self.is_warming_up:
            return {"id": call["id"], "result": None, "error": {"code": -28, "message": "Loading block index"}}
        if intercept_call and (reply := intercept_call(call, forward_call)):
            return reply
        if call["method"] == "waitforblockheight" and (tip := self.fixed_tip):
            time.sleep(0.5)
            return {"id": call["id"], "result": {"height": tip["blocks"]}, "error": None}
        reply = forward_call(call)
        # The tip may have been fixed while the call was in flight.
        if (tip := self.fixed_tip) and reply["result"]:
            if call["method"] == "getblockchaininfo":
                reply["result"] |= tip
            elif call["method"] == "waitforblockheight":
                reply["result"] = {"height": tip["blocks"]}
        return reply
