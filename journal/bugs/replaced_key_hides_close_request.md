# A replaced key's close request hid its successor's

**Found by** a model-run review.

**Symptom.** The old key had requested a close with commitment n, and the new key requested one with n+1 while n was unrevoked. Watchtowers saw no request, and would not have finished the close.

**Cause.** Voters keep the request with the lowest number, which proves their sign watermark to a restarting voter. Watchtowers ignore that of a replaced key.

**Fix.** After any key replacement, a coordinator that closes with n+1 also signs a request for n. Replacing the stored request with that for n+1 would lose the proof.

**Test.** `watchtower_reads_a_close_request_after_a_replaced_key_requested_an_older_commitment`.
