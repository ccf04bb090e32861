# L522: `import --resume` of a pipe undid edits if the first row had changed

**Found by** a model tester.

**How it showed.** A producer failed after 2,000 rows. Its repeat had another price in the first row, started over, and undid 100 edits and 100 deletes.

**Cause.** The end of a pipe marked the checkpoint as complete, and a stream with another first row then counted as a new job.

**Fix.** The checkpoint of a stream accepts only a stream that starts with all its rows, unless no row was imported. That also refuses the same rows from a file. The recognition of first rows is deleted.
A changed file after a complete import of a file is still a new import, because the end of a file does show that its job was complete.

**Test.** `TestResumeRefusesAStreamWithAnotherFirstRow` and `TestStreamThatWroteNothingStartsAgain`.

**Cost.** A script that pipes several jobs with one checkpoint must remove it after each success.
