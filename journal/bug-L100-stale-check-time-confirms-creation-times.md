# L100: creation times written during the check confirmed an expiry field

**Found by** a model tester of the fixes of L98 and L99. It predates them.

**How it showed.** With no fault and correct clocks, a client declared `created_at`, started a writer of current times, and set a schedule on that field.
The call began just before a second ended. It was accepted without `allow_expired_majority`, and all 100 records were deleted.

**Cause.** `SetExpiry` reads the clocks before `waitForIndex`, which takes up to 3 s, and before the counts. Values written in a later second count as future times.
The field is confirmed if they are at least half of its values.
