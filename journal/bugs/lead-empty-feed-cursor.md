# Lead: an empty or null feed cursor silently started at the present

**Found by** a model tester, from reading.

**How it showed.** `{"cursor": null}`, `{"cursor": ""}` and `changes --cursor ""` succeeded with a cursor for the present. A consumer that took its cursor
from an error response or an unset variable thus skipped every change since its last page.

**Cause.** All three were read as an absent cursor.

**Fix.** They are `INVALID_ARGUMENT`, as is `read_changes("")` in Python. In gRPC and Go, an empty string is how a request omits its cursor, so it keeps that meaning.

**Test.** `TestFeedThroughCommandAndHTTP`.

**Cost.** An HTTP consumer that starts with a null or empty cursor must omit the key instead.
