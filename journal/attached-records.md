# Attaching records to scans

A search or sorted query took two dependent rounds of calls: the scans, and then the read of the best candidates. Each round waits for its slowest node.
A node now starts its read barriers with the scan, and returns the records of its first candidates with the response.
