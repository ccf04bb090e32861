# R108: after clocks step back, an expiry schedule stays suspended

**Found by** a model reviewer of the documents.

**What it narrows.** A suspension ends when a check passes. A schedule was set on an empty field while the clock was an hour fast. After the correction it was suspended,
and an expired record stayed for the script's 15 s, although most values were future times. The script omits L68's case, a schedule that is suspended while `CheckedAt` is in the future.

**What it prevents.** [L68](L68-slow-clocks-bypass-expiry-check.md) and [L98](L98-slow-clocks-confirm-suspended-schedule.md): a check at a slow time took creation times for expiry times, and a purge deleted their records.

**Why 0.5.0 left it open.** The nodes see the same step when fast clocks are corrected as when correct clocks become slow.

**Fix.** The two cases differ in their values. With [one time source](../expiry-time-source.md), the check runs at the former time, and no step suspends a schedule by itself.

**Test.** `TestUnconfirmedScheduleResumesAfterFastClocksAreCorrected`.
