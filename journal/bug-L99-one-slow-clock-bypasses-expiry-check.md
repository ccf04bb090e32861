# L99: one slow clock bypasses the check of a new expiry field

**Found by** a model tester of the fix of [L68](bug-L68-slow-clocks-bypass-expiry-check.md).

**How it showed.** One of three clocks was an hour behind, and another node was down. A schedule on creation times of a minute ago was accepted
without `allow_expired_majority`. It deleted all 100 records when that node returned. With either fault alone it is refused. Release 0.4.0 has the bug too.

**Cause.** `SetExpiry` checks the field at the latest time that a majority has reached. With two reports, that is the slow clock, at which the values are
future times. A low time is safe for a purge, but lets the check confirm the field.
