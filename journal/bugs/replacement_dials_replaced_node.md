# A replacement dialled only the replaced node

A model-run test of rotations found it. After the node was replaced with a new address, a replacement that dials out stayed `down`, and the slot pool stayed empty.

**Cause.** Its `dial` came from the roster, whose coordinators date from the set-up. Amendments have keys, but no addresses.

**Fix.** A coordinator keeps its identity file, and `rotation drain` and `rotation join` publish its address. The replacement's `switch` adds those addresses, and prints the list.
They are not authenticated, so they remove none: a relay could otherwise cut the voter off from a watchtower. The replaced node's key is refused as before.

**Cost.** A hostile relay can add addresses, which the voter dials until the operator removes them. A coordinator that an earlier release created publishes none.

**Test.** `regressions/cases/rotation/replacement_dials_replaced_node.py`, which no longer accepts mere advice.
