# A wiped voter refused the replaced coordinators

## How it showed

A model-run test of the operator's tools replaced the node's and the watchtower's keys, and then wiped a voter. It stayed `down`.

## Cause

An empty store knows only the manifest's keys, and only coordinators relayed amendments. `submit` refused the expired file.

## Fix

A voter that refuses a handshake while it is starting, or has no connection, asks the roster's addresses for reports. It adopts what K of them have, as it does
from a coordinator. `submit` also delivers a recorded amendment from an expired file.

## Rejected

Letting an unknown key present the reports would work in every topology, but would open the request parser to anyone who reaches the port.

## Cost

Voters now dial each other in that state, at most once in 10 s. One that reaches fewer than K others still needs `submit`, which must itself reach K voters.

## Tests

The report's case and `dialing_voter_misses_node_key` in `regressions/`.
