# W529: a backup through Python restored a dropped embedding

A model tester found it. An embedding was dropped and added between two shards, and the restored cluster had its old values.

**Cause.** `read_backup` discarded the page's `embeddings`, so a program could not follow the documented rule.

**Fix.** `BackupPage` has them, and `omit_dropped_embeddings` applies the rule without changing a payload's text.

**Limit.** The program must call that method. The client cannot do so itself: it does not know which pages form one backup, and the earlier ones may be on disk already.

**Test.** `test_backup_omits_embeddings_that_were_dropped_meanwhile`.
