# R344: `LAGBOUND_S3_CREDENTIALS_COMMAND` was ignored

A model tester found it. Requests were signed with the static keys.

**Cause.** The flag library derived the name `LAGBOUND_S_3_CREDENTIALS_COMMAND`.

**Fix.** The flag names its variable.

**Test.** `TestVariableOfEachFlagFollowsItsName`.
