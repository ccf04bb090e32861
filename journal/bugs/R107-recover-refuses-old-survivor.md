# R107: `recover` refuses a survivor of 0.4.0 if the metadata has no majority

**Found by** a model reviewer of the documents.

**What it narrows.** The manual of 0.4.0 listed only 0.3.0 as a reason to refuse. With three of five nodes lost, `recover` asked for the upgrade of a survivor.

**What it prevents.** [W5](W5-recover-reuses-field-id.md): the values of a lost field appeared in the next new field.

**Why both cannot hold.** The recovery needs the field IDs in each survivor's records and unapplied log, which 0.4.0 does not report.

**Test.** `r107_recover_refuses_old_survivor.py`, which is expected to fail.

**Closed in 0.6.0.** Releases 0.3.0 and 0.4.0 [can no longer run beside the current one](../version-gate.md), so the case cannot arise, and its script is gone.
`TestOldReleaseNeverRunsBesideTheCurrentOne` checks that with both binaries, and fails on 0.5.0. Every survivor must run the release that recovers, so this is now a step of the procedure.
