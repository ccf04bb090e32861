# R51: without a metadata majority, `backup` took the metadata of an isolated endpoint

**Found by** a model developer, from a model tester's lead on [H39](H39-backup-needs-metadata-majority.md).

**How it showed.** One of three endpoints was isolated and had missed `expiry set` and `index drop`. The metadata group then lost its majority.
Six of six backups lacked both changes, which the other two endpoints had. They held every record, and warned that their metadata was unconfirmed.

**Cause.** The command used the first status that it got.

**Fix.** If that status has `missing_shards`, `backup`, `import` and `export` ask every endpoint, and use the one of the same cluster that reaches the most shards.
Nodes that reach each other exchange their copies. Three of three backups then had both changes. The copy stays unconfirmed, for the reason in H39.

**Test.** `TestUnconfirmedStatusIsNotThatOfAnIsolatedNode` failed before the fix.

**Cost.** In that case, up to 10 s more if an endpoint is down.
