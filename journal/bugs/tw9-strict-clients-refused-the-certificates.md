# TW9: Python 3.13 refused the desks' certificates

**Found by** a model testing the clients and connectors.

**Seen.** `publish.py` and `positions.py` never reached an HTTPS desk, and tried for ever. Python 3.12 did.

**Cause.** Python 3.13 checks certificates strictly by RFC 5280, and ours had no key identifiers.

**Fix.** New certificates have both. An existing cluster's authority cannot be renewed, so the two programs check as Python 3.12 does. They still verify the chain and the host's name.

**Test.** `CertificatesTest`.

**Cost.** Another strict client of an existing cluster needs the same setting, or desks that serve the firm's own certificate.
