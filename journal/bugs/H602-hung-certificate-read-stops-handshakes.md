# H602: a hung read of a certificate file stopped all TLS handshakes

**Found by** a model tester.

**How it showed.** While the CA file could not be opened, no client could connect and `/metrics` hung. The node logged nothing.

**Cause.** Each handshake reloaded the files under a mutex, without a timeout.

**Fix.** One goroutine reloads them. Handshakes wait for it during its first 200 ms, so that a rotation still applies to the next handshake on an idle node. The node logs a reload that takes a second.
A hung read of the tokens file still holds requests, on purpose, because the file may have revoked their token.

**Test.** `TestHungReloadKeepsThePreviousCertificates`.
