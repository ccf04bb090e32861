# W920: the Go client's `Write` ignored `parts`, so a repeat applied again

**Found by** a model tester. No release has it.

**How it showed.** Two increments in two parts, each with its key, applied again at every repeat. The generated stub applied them once.

**Cause.** `Client.Write` read only the request's own key, which is empty beside `parts`, and so drew a random one.

**Fix.** It refuses such a request. The client divides writes by shard and combines them by leader, so a caller's parts would gain nothing over one call for each.

**Test.** `TestWriteRefusesParts`.
