# A link below 175 kbit/s counted as silent

**Found by** a model's reading of the transport.

**Symptom.** Its voter counted as unreachable during each large frame, and the connection was replaced.

**Cause.** Silence was measured above TLS, which yields nothing until a record of 16 KiB is complete.

**Fix.** Bytes on the socket count. The idle timeout still requires an authenticated record every 15 s. Smaller records were rejected, because they only lower the bound and cost throughput.

**Test.** `link_of_80_kbit_per_s_is_not_silent_during_a_large_frame`, with real TLS.
