# L99: one slow clock bypasses the check of a new expiry field

**Found by** a model tester of the fix of [L68](L68-slow-clocks-bypass-expiry-check.md).

**How it showed.** One of three clocks was an hour behind, and another node was down. A schedule on creation times of a minute ago was accepted
without `allow_expired_majority`. It deleted all 100 records when that node returned. With either fault alone it is refused. Release 0.4.0 has the bug too.

**Cause.** `SetExpiry` checks the field at the latest time that a majority has reached. With two reports, that is the slow clock, at which the values are
future times. A low time is safe for a purge, but lets the check confirm the field.

**Fix.** A field that has passed no check is checked at the earliest time that a majority has not passed, in `SetExpiry` and at due times, which had the same mistake.
The purge and `CheckedAt` keep the low time. With a high `CheckedAt`, values that no purge has reached would count as a backlog, and one fast clock could suspend a confirmed schedule.

**Test.** Both cases of `TestOneSlowClockConfirmsNoField` fail without the fix.

**Cost.** With one fast clock and another node down, a valid field that has passed no check can be refused, or suspended until a due time after either fault ends. Speed was not measured: no call was added.
