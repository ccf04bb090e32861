# L100: creation times written during the check confirmed an expiry field

**Found by** a model tester of the fixes of L98 and L99. It predates them.

**How it showed.** With no fault and correct clocks, a client declared `created_at`, started a writer of current times, and set a schedule on that field.
The call began just before a second ended. It was accepted without `allow_expired_majority`, and all 100 records were deleted.

**Cause.** `SetExpiry` reads the clocks before `waitForIndex`, which takes up to 3 s, and before the counts. Values written in a later second count as future times.
The field is confirmed if they are at least half of its values.

**Fix.** One rule covers this bug, L101 and R84: a value confirms a field only if it is above every time that the clocks may have reached, and `CheckedAt` records the check's cutoff.
`checkUnconfirmedField` reads the clocks again after the counts, in `SetExpiry` and at due times, which had the same mistake. If they have passed the lower bound of
the future values, it repeats the check at the new time, with that bound raised by a second and twice the check's duration. Only the clocks accept a result, so that estimate cannot make it unsafe.

**Test.** `TestTimesWrittenDuringTheCheckConfirmNoField` fails without the fix. The script kept 100 of 100 records, instead of 27.

**Cost.** A first successful check polls the nodes once more, and repeats if it crosses into another second. It then ignores the values below the raised bound. The time was not measured.
