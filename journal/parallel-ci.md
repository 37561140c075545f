# Running the CI's jobs concurrently

The steps of `.ci/run` ran in turn, and took 1,729 to 1,907 s on 32 vCPUs. The target is 720 s from a fresh clone.
A run of `e3115fe1` took **567 s** on 32 Intel Xeon vCPUs, from a fresh clone, with the tools and the crates' sources already downloaded.
The next run of the same code took 507 s, and failed `node/switch_back_funds_forgotten_channel` and `operator/recovery_reports_wrong_destination`. Their causes are not known.

The first guess was that concurrency suffices. It does not: the run needs over 300 CPU minutes, which is ten minutes of the whole machine.

| Change | Its effect |
|---|---|
| concurrent jobs; one pool of Python cases, longest first | With the next row: 805 s and 315 CPU minutes, although `cargo test` stopped early at a failure. The patched copy's build starved for 430 s among the tests. |
| 64 key slots in test clusters, not 1,024 | Their points were 41% of the CPU time of a sample of short tests. |
| 256 nonces in test clusters, not 2,304 | They were 27% of what remained in a sample of regression cases. |
| one field inversion for a row of the generator table, not 255 | The table was about 20% of that sample, because every process computes it. Commands start faster too. |
| full optimization only for cryptographic dependencies | The debug build took 131 s instead of 181 s. |
| the patched copy builds without the variables that Cargo sets for a test | The build script of `ring` depends on them, so most of the workspace was rebuilt at each change between a package's tests and Cargo itself: about 200 s each time. |
| three threads for a search for a defect, not one for each core | Not measured alone. A search finished 32 seeds even if seed 0 had the defect. |

The benchmark, the demo and `lnquorum cluster` keep the default pools. The percentages are from profiles, and the times from single runs at different commits.

## Rejected

- **No optimization of the workspace.** A clean build takes 8 CPU minutes instead of about 30, and regression cases only 17% more. But a simulation seed takes three times as long.
- **Building the patched copy at a higher priority than the tests** took 257 s instead of about 430 s. But three tests then failed in one run, so tests now come first, and fewer run at a time.
- **`cargo nextest`** runs all Rust tests in one pool, but a newcomer would have to install it.
- **The demo in the debug profile** would save the release build's 48 CPU minutes, but nothing would then test that build.
