# `bench` sometimes failed to preload secrets

## How it showed

A model-run test of the benchmark got "is not an open channel without updates" in one of five runs.

## Cause

By reading: the benchmark stopped the cluster as soon as every channel was usable. The node delays a certificate for up to 20 ms, and discards it at a stop.
So the voters could have only their votes on `Ready`. Preloading reads only certified states.

## Fix

The set-up waits until a voter has every channel's `Ready` certificate.

## Cost

None in the measured part of a run.

## Tests

None fails without the fix; `preloaded_states_are_punished_and_copied_to_a_wiped_voter` runs the wait. A workload with slow links showed the error at
the first attempt, and then in none of 37 similar runs of the unfixed code, so a test that was built on it was dropped.
