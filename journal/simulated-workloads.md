# Generated workloads in the simulation

[Testing](../docs/testing.md#workloads) says what they do.
