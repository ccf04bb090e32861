# B34: gRPC reads were not charged for field names

**Found by** the author of the fix of [B31](B31-backup-pages-exceed-memory.md), from reading, and shown by a model tester of that fix.

**How it showed.** First 16 and then 64 clients read 1,000 records of 64 fields with names of 63 bytes. A 128 MiB node peaked at 119, 123 and 129 MiB in three runs. Release 0.4.0 reached 150 MiB.

**Cause.** A stored record has field numbers, but its message repeats each name. Only the finished response was charged for those.

**Fix.** `holdRecord` charges the names of an encoded record, in the way of [H106](H106-wide-reads-on-full-disk.md), so no read becomes too large. Two runs then peaked at 107 and 109 MiB.

**Test.** `TestEncodedRecordIsChargedForItsFieldNames` fails without the fix.

**Cost.** Concurrent reads of such records are refused sooner. About as many succeeded.
