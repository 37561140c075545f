# 100,000 seeds on 0.4.0

Seeds 0 to 99,999 take about 1.1 CPU seconds each. At `e769ffe` more than 30 failed. **At `dd91ecf` one fails, seed 13528.**

| Seeds at `e769ffe` | Cause | Fix |
|---|---|---|
| about 17, such as 19211 and 71963 | Product. A rotation drains one log. The standby's log kept a step with a point of the old keys, the devices refused it, and the node closed the channel. | `9cae2fd` abandons that step. |
| 21598 | Product. The watchtower identified the peer's commitment, and only then read the pending step with its secret. It claimed our funds, but no penalty. | `dd91ecf` applies pending secrets on every pass. |
| about 10, such as 41053 | Simulation. The hostile node reserved a slot while a device was syncing, and got no response. | `9e92e19` waits for the sync. |
| 18923, 51339, 91262 | Checker. Its bound on a contested fee omitted routes and revoked balances, which the manual counts. | `1f078e8` and `0c53e43` count them, so that bound is looser. |

## Not fixed: seed 13528

The cluster is 2-of-3, and device 2 lies. After a failover, the node fetches the next points of both channels just after a connection reset,
and only devices 1 and 2 respond. Device 2 is then the only reporter of one group, so its wrong term causes no dispute. Device 0 refuses
the steps with those points, and the node fails the channel. The run ends there, so it does not check the close.

[Cryptography](../docs/cryptography.md) states that case, but the simulation requires that no channel fails, and the seed is not excused.
Fetching every channel's points at a start probably raises the cost of one such interval from a few channels to all of them. A fix could
compare a stored point with the absent device's terms once it returns, before any step uses that point.
