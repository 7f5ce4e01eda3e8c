# K801: a certificate was accepted with a key of another type

**Found by** a model-run test of the operator's tools. After a renewal from RSA to ECDSA with the old `key_file`, `--check` and the reload succeeded, and every handshake of TURN over TLS failed.

**Cause.** OpenSSL keeps one certificate and key per type, so it compared nothing.

**Fix.** `create_tls_context` calls `SSL_CTX_check_private_key`, and TURN now uses that function in place of its own. It costs nothing.

**Tests.** `Http.TlsRefusesAKeyOfAnotherTypeThanTheCertificate`, and the check of `[turn_tls]` in `InitTest`.

**Its tester** tried it in part, and found no fault.
