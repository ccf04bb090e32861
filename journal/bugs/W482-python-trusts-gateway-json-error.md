# W482 and W622: clients took a gateway's JSON error for a definite refusal

**Found by** model testers.

**How it showed.** A gateway lost the response to an increment, and answered 504 with `{"error": {"code": 504, ...}}`. The Python client reported that the write was not applied.
The TypeScript example did the same, and also forgot a lost response if a later attempt was refused (W622).

**Cause.** Any body with `error.code` and `error.message` counted as a node's.

**Fix.** A body is a node's only if its code is known and has the HTTP status that a node gives it. Any other one is treated like a page that is not JSON.
Requiring `Lagbound-Cluster` instead was rejected, because a node without a cluster sends none, and a proxy may remove it. The example now keeps an outcome unknown.

**Test.** `test_json_error_of_a_gateway_is_no_refusal`. The mock of the shared retry scenarios sent every error with status 400, and now sends the real ones.

The tester's script for W622 still reports its second case. The write now succeeds there, and the refusal is that of the example's later search, which names the dropped embedding.
