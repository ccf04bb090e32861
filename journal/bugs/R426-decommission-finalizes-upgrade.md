# R426: decommissioning the node that postponed an upgrade finalized it

**Found by** a model tester.

**How it showed.** The only node with the setting failed, and was decommissioned. The cluster finalized within 10 s, so no node could return to the previous release.

**Cause.** The postponement existed only in that node's reports.

**Fix.** Upgraded nodes pass each postponement on in their polls, and store it in `cluster/postponement`. Only `finalize-upgrade`, or the same node ID without the setting, ends it.
The metadata could not hold it, because the previous release drops unknown fields.

**Tests.** `TestPostponementOutlastsItsNode` and `TestNodeWithdrawsItsOwnPostponement`. The tester's script ran with 0.6.0 in place of 0.5.0.

**What remains.** If the node fails before any other is upgraded, no node can know of its setting.
