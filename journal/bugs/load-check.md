# The load generator and its checker

Model-run tests use these scripts to run a cluster as separate processes under load and faults, and to check the clients' record against the promises.
`git apply journal/bugs/load-check.patch` writes them to `drafts/`. CI does not run or lint them, because one run takes minutes.

| Directory | Content |
|---|---|
| `drafts/load` | the load of a node or gateway, its faults and the checkers; its README has the commands and each promise's coverage |
| `drafts/upgrade` | an upgrade from `5aad9f0` by the changelog, under load |
| `drafts/gateway` | a load through the gateway, and a hostile caller |
| `drafts/operator` | upgrades from `5aad9f0` with HTLCs, withdrawals and the gateway |
