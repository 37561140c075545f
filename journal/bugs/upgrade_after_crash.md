# An upgrade after a crash needs no start of the old release

The manual asked for one, because a voter replays its stored steps. That was unnecessary: `RuleSet::STORED` has the rules of each earlier format,
and a replay must give the digest in the step's certificate.

A model-run test killed every process of a loaded 3-of-5 cluster of 5aad9f0 four times, with 21 to 36 forwards in flight, trimmed HTLCs and an amendment.
The runs covered both commitment formats, and a cluster without witnesses. The new programs opened every store, the peers accepted every signature and secret,
each forward ended, the balances matched, and `audit --colluders all` passed.

**Test.** `steps_of_a_killed_voter_of_format_4_give_their_certified_states` replays a witness's store from the run with four keyed-anchor channels.
