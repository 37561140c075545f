# Making failures visible

## Problem

With an empty fee reserve, every forward failed while `status` showed 7 of 7 voters healthy. The refusal was a
debug line. Only voters exported metrics, so a dead watchtower or a faulty voter raised no alert.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are forwards counted? | in the node's `receive_outcome`; in the client, from a certified step's finished HTLCs | The client. The node repeats outcomes, and the gateway would need a second copy. Forwards that end on chain are missed. |
| How are refusals named? | map the node's strings to labels; an enum | `HtlcRefusal`, which gives the label, the log line and the remedy in `status` from one table. |
| Who knows that a node runs? | its control socket; the voters | Both. A gateway has no control socket, and the operator's directory no token. Tools use the node's key too, so a voter counts only polls on a connection that has claimed an epoch. |
| Where do the reserve and the tip's time travel? | `VoterStatus`; `Overview` | `Overview`. The status is polled four times a second and signed in reports. |
| Against which clock is an offset measured? | this host's; the voters' median | The median, or one wrong workstation would mark all voters. |
| When is the reserve full? | total at the limit; recent refusals | Both. A peer's quota refuses at a quarter of the limit, so the total alone misses the usual case. |

A step costs two clock reads and one histogram mutex more, and a finished forward one atomic increment. That was
not measured. All else is computed at a scrape, on the blocking pool, one scrape at a time; it visits every slot.

## Wrong guesses

- A longer error message looked sufficient for a frame version mismatch. But a voter closes the connection at the first
  foreign frame, and its first heartbeat comes after 100 ms, so the dialer sees only a closed connection. `status` now dials
  again and stays silent. Against a running cluster of 058acfe, it named version 3 for all seven voters.
- In that run the first line still advised starting the voters. It now names the mismatch.
- The conda-forge package `prometheus` has no `promtool`, so CI unpacks Debian's.

## Checks

32 alerts fire in 39 cases of `promtool test rules` (2.42), each after 70 healthy minutes in which it is silent. All 28 dashboard
queries returned data in Prometheus 2.42, which scraped a voter, the node and a watchtower. The dashboard was not rendered in Grafana.
The units pass `systemd-analyze verify`, but were not run under systemd.
