# H53: a batch that deleted every embedding could panic the builder

**Found by** a model reviewer of the index.

**How it showed.** In a test of the index, one batch deleted all 2,148 embeddings of an index that had given up its cells. `Apply` panicked, after which a builder replaces its index.

**Cause.** The deletes made room for cells, and the graph still counted their slots. The cells' origin was then fitted to an empty sample.

**Fix.** No cells are created from an empty sample. The load of a checkpoint already had that check.

**Test.** `TestBatchThatDeletesEveryEmbeddingCreatesNoCells`.

**Cost.** None.
