# L442: `status` advised `resume` for a node that had proof of its rollback

**Found by** a model tester.

**How it showed.** A directory was rolled back without a reboot, while its only witness was down. The command that `status` printed lost 100 acknowledged records.

**Cause.** A local stamp that the log lacked only switched off `--trust-disk`, and only until the next reboot.

**Fix.** The node [stores the proof](../unattended-identity-changes.md). It then refuses `resume` and ignores `--trust-disk`, and `status` advises the witness's return or `recover`.

**Tests.** `TestProofOfARollbackOutlastsRebootsAndResume` and `TestConfirmationEndsTheProofOfARollback`. The simulation's rollback of a majority now includes a reboot, because it needs `resume` to leave the fault model.

**Cost.** After a deliberate rollback in place, a node without a copy needs `recover` instead of `resume`.
