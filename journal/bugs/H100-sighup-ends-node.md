# H100: SIGHUP ended a node, which systemd would not restart

**Found by** a model reviewer, from the code.

**How it showed.** A node ended at once on SIGHUP. By systemd's manual that is a clean exit, so `Restart=on-failure` leaves it stopped.
This was not run under systemd.

**Cause.** The signal had its default action.

**Fix.** `lagbound node` ignores it.

**Test.** `TestNodeIgnoresSIGHUP`.

**Cost.** A node that was started in a terminal outlives that terminal. Those of `lagbound dev` still end with it.
