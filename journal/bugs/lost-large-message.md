# A lost large message never times out

**Symptom.** A partition of 1 s lost one response of over 256 KiB. While clients wrote other large documents, that copy's anti-entropy never resumed.

**Cause.** `CallTimeout` extended the deadline whenever the peer's connection for large messages delivered any bytes. The response was lost on a half-open
connection whose failure only the sender saw, and its notice arrived on another connection.

**Fix.** Each extension sends a probe, which the peer echoes. Both queue behind the large messages of their direction, so an echo proves that the call's
message is no longer in transit. A call with a lost message fails after two timeouts. Calls that finish within their timeout send no probe.

**Rejected.**
- A limit on the extensions fails a slow link again, and stalls for that limit.
- One trailer behind each large message is lost with it.
- A notice from the sender after a disconnect can be lost too. The probe repeats with every extension.

**Test.** `LargeTransferTest`.
