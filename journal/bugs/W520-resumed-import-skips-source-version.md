# W520: a resumed import skipped a row's source version

**Found by** a model tester.

**How it showed.** A row of version 20 had the values of the stored version 10. A resume after 10 minutes took it for applied, and a late event of version 15 then won.

**Cause.** `matchesRecord` did not compare source versions.

**Fix.** A row with a source version and an unknown outcome is sent again if its record exists, since that version prevents a second effect. If the record is absent, its delete marker may have expired, so the row stays uncertain.

**Test.** `TestLateResumeSendsARowWithASourceVersionAgain`.
