# Unconfirmed force closes went unnoticed

Also reported as `closing_event_lost`.

**Found by** a model-run test of the gateway.

**Symptom.** A restarted gateway did not repeat `closing` for its unconfirmed force close. A running one sent none for a watchtower's close, and signed a forward from that channel.

**Cause.** The gateway gave the resolver its states without their close requests. Neither a running gateway nor a running node read new requests, unless a step on that channel was refused.

**Fix.** The gateway passes the requests with the states. Both programs run `follow_close_requests`, which looks for mempool spends of the funding outputs every 5 s,
and reads the record of each such channel once. Polling all records was rejected by reasoning: under load, each poll transfers and verifies most channels' states.

**Cost.** One `gettxspendingprevout` call with all open channels every 5 s. A request whose commitment is not in this mempool is still noticed only at the channel's next step, or at the confirmation.

**Tests.** Both regression cases, and `running_node_stops_a_channel_before_the_close_of_a_watchtower_confirms`.
