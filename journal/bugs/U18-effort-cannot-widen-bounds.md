# U18: more effort cannot recover a row that its 1-bit bound has excluded

**Found by** the audits of [live recall](../live-recall.md). In `TestAuditsReportALowRecallAndRaiseTheEffort`, the cells reached their highest effort of 3.4 at a recall of 0.975, against a target of 0.98.

**Cause.** An effort lengthened the scan, but each row's bound stayed at the same number of standard errors.

**Fix.** An effort above 1 divides the share of rows that the bounds may exclude by its square, through the rule that later pages use. The same holds for an `ef` above 64.

**Test.** That test now requires the target. Its audits report 0.986, at an effort of 1.5.

**Cost.** Searches at an effort above 1 measure more codes. Others are unchanged.
