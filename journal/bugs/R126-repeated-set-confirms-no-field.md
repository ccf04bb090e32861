# R126: setting a schedule again did not confirm its field

**Found by** a model tester of the fix of L101, which introduced it.

**How it showed.** A schedule was set under the faults of [R109](R109-one-fast-clock-postpones-expiry.md). Both ended, and it was set again while all nodes ran and all values were future times.
The call succeeded. Two of three records then expired, and the first due time suspended the schedule. Clearing the schedule before the second call avoids it.

**Cause.** `checkNewField` skips the check for the field of a schedule that is not suspended, even if `CheckedAt` is 0. No response shows that a field is unconfirmed.

**Fix.** Such a call checks an unconfirmed field. It keeps a confirmation, and leaves a refusal to the next due time, as before.

**Test.** `TestSettingAScheduleAgainConfirmsItsField`.

**Cost.** That call takes two counts. With two of a shard's three nodes down, it took 3.6 to 7.7 s instead of 0.4 to 1.5 s on a busy machine.
