# G5: commands sent the operator's secret to a revoked certificate

Found by a review. A server with a desk's old key was sent the name and secret.

**Cause.** `WebTls.client` never read the revoked list.

**Fix.** The handshake refuses a revoked serial.

**Test.** `AccessTest.aDeskWithARevokedCertificateIsSentNothing`. The first case, `g5-revoked-desk-gets-secret.sh`, now passes.

**Cost.** None.
