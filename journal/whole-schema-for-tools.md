# The whole schema for backup, restore, import and export

**Problem.** Model testers found eleven faults of one kind. Each tool assembled the schema from `status`, which named embeddings without their serial numbers,
omitted the options of text fields from `schema`, and showed a text index that still answered as `building`.

**Design.** The status now is the whole description. `schema` is a valid input of `Init` and `BeginRestore`, `embeddings` has the schema's version and the
serial numbers, as a backup's page does, and `rebuilding` marks the text fields that still answer. Each tool applies it or fails:

- An import saves the serial number of each embedding that it writes, and the cluster's id. It compares them on a resume, and the serial numbers again at its end.
- An export reads the status again before it writes its last page, and fails after any drop. `last_serial` minus the number of declared embeddings rises
  exactly with each drop, which also catches an embedding that was added and dropped during the export.
- One function, `textschema.AdoptSettings`, compares text settings for `Init` and `BeginRestore`. It runs in the node, so every client gets it.
- A backup reads the status again if its records have a field that the first one lacked.

**Options that lost.**

- Serial numbers inside `Schema`: programs pass that message back, and nodes of 0.6.0 refuse unknown fields.
- A serial number in each query's response: it would cost every query, and only an export needs it.
- Failing an import after any drop: a change of the model drops the old embedding while imports of the new one may run.
- Refusing every gRPC caller that declares no record format: the clients of 0.6.0 declare none, and nodes are upgraded first. See [L420](bugs/L420-old-command-prints-null.md).

**Cost.** One more `Status` call for each export, and for each import with embeddings. It takes 10 s while the metadata group is unavailable, and then uses one node's copy.

**Limits.** An import checkpoint of 0.6.0 has no serial numbers, and a node of 0.6.0 reports none, so neither is checked.

**Test.** `TestWhatACommandReportsAsDoneIsWhole` and `TestResumedBackupIsWholeWhateverHappenedToItsParts`.
