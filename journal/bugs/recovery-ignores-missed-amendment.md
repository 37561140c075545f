# A recovery ignored an amendment that one device had missed

**Found by** a model-run test of the operator's tools.

**Symptom.** Two devices refused every anchor spend as above their lowered `max_bump_feerate_per_kw`. No commitment confirmed, and a paid forward of 300,000 sat was lost.

**Cause.** A client adopts an expired amendment only from K reports, so the recovery kept the old limits. But all K devices must sign, each under its own.

**Fix.** The recovery reads each device's amendments, at its start and every 2 s, and pays within the lowest caps. It also replays pending steps under those amendments.

**Rejected.** Letting a frozen device adopt an expired amendment from the tool, which could then revive an abandoned one.

**Cost.** A raised cap applies only once all K devices have it.

**Test.** The case `operator/recovery_ignores_missed_amendment`.
