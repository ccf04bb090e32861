# R105: a node with a full disk deletes `retired-*` before its replicas are replaced

**Found by** a model reviewer of the documents.

**What it narrows.** Retired data is deleted only after its replicas are replaced. A node with 1 MiB free had deleted its retired store while it had 0 of 200 records.

**What it prevents.** [H9](H9-retired-data-blocks-repair.md): such a node was never repaired.

**Why both cannot hold.** The replacement needs the space of the retired data. The node first checks that a majority has everything that this data can hold.

**Decision.** The rule stays, and the operations manual states it: a node deletes only what a majority holds.

**Test.** `TestRetiredDataMakesRoomForItsRepair` and `TestRetiredDataNeedsAMajorityThatIsNewerThanItsRetirement`.
