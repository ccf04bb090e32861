# R425: a node with an old schema refused a `default` that was added again

**Found by** a model tester.

**How it showed.** A valid embedding got `INVALID_ARGUMENT` for its dimensions.

**Cause.** That error did not refresh the schema if it was about the first `default`, which once could not be dropped.

**Fix.** Every error that depends on an embedding's declaration refreshes the schema. That includes the metric and the element type.

**Test.** `TestNodeThatMissedSchemaChangesAnswersLikeACurrentOne`.
