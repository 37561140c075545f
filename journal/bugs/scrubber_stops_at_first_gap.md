# The scrubber found one damaged page of a channel in each pass

**Found by** a model-run reading of the storage code.

**Symptom.** Of a deleted `SLOT.secrets` with four pages, one became a gap. A pass can take six days, and `SECRETS TO COPY` omitted the other pages meanwhile.

**Cause.** At a gap, the scrubber went on to the next slot.

**Fix.** It continues below the gap.

**Test.** `scrubber_finds_every_damaged_page_of_a_slot`.
