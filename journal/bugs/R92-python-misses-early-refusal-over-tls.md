# R92: over TLS, the Python client reports a refused write as an unknown outcome

**Found by** a model tester of clients.

**How it showed.** A client with a read token wrote 8 MB over 10 Mbit/s, with Python 3.11.7 and OpenSSL 3.0. It got `OutcomeUnknownError` instead of `PermissionDeniedError`.
Pythons with OpenSSL 3.6 reported the refusal.

**Cause.** A node that refuses a request early drains its body for 2 s, and closes the connection. `Endpoint.send_request` still reads the response after `BrokenPipeError` and
`ConnectionResetError`, but that build raises `ssl.SSLEOFError`.

**Fix.** The client reads the response after that exception too.

**Test.** `test_refusal_is_read_after_tls_error_in_upload`, which injects the exception and fails without the fix. With OpenSSL 3.0, the first case showed the bug in 2 of 3 runs before, and 0 of 4 after.

**Cost.** None expected; not measured.
