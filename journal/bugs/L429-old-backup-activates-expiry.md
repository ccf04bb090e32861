# L429: a backup by 0.5.0 activated a suspended expiry schedule

A model tester found it. The restored cluster deleted 40 of 100 records that the source kept.

**Cause.** That command does not know `suspended`, and `checkRecordFormat` looked only at field types and embeddings.

**Fix.** It also requires the record format for a suspended schedule, a language or synonyms. Both clients now always send the format.

**Cost.** A program that makes the calls itself must send `record_format` in those cases.

**Test.** `TestBackupNeedsTheRecordFormatForSettingsThatEarlierClientsDrop`.
