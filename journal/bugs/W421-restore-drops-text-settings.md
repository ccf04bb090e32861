# W421: a restore into an existing cluster dropped the text settings

A model tester found it. `restore` exited with 0, and the cluster had no language and no synonyms. `init` also accepted differing ones.

**Cause.** Only the `Init` of a new cluster used the settings.

**Fix.** `BeginRestore` gives the cluster the language, synonyms and field options that it lacks, and refuses different ones. `Init` refuses both cases.
The add of an index that was building no longer resets the field's options. See [the design](../whole-schema-for-tools.md).

**Cost.** `BeginRestore` waits up to 5 s for the empty text index, so that the load does not fill two.

**Test.** `TestRestoreAppliesOrRefusesTheTextSettings`.
