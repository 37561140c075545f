# A custom signet, or a restarted and outdated bitcoind, was trusted

**Found by** a model-run reading of the code.

**Symptom.** A bitcoind on another signet passed the network check. After a restart into initial block download or an old version, the view stayed fresh for 60 s.

**Cause.** All signets share a genesis block, and only a wrong network made a view stale at once.

**Fix.** `signet_challenge` must be the default one, and every error but a failed call makes the view stale.

**Cost.** No cluster runs on a custom signet, which a manifest cannot name.

**Tests.** `ledger_on_a_custom_signet_is_refused`, `view_is_stale_at_once_if_the_ledger_restarts_outdated`.
