# Credentials

## Problem

The peer port gives full access to the data, and the client ports need roles. Credentials must change without a
restart, and an operator should need one command to create them.

## Options

These were compared by reasoning, except where there are numbers.

| question | chosen | rejected |
|---|---|---|
| Clients | Bearer tokens, and no certificates. A client then has nothing that it could present to the peer port. | Client certificates from the same CA: only a field in the certificate would separate a client from a node, and browsers and curl make them awkward. |
| Peers | Any certificate from the CA with both `serverAuth` and `clientAuth`. | Comparing host names: the accepting end cannot do it, so it keeps nobody out, and a node could not return at a new address. A shared secret: it needs TLS anyway. |
| Certificates per node | One, for all three ports. | One for peers and one for clients. It would allow a public CA for clients, for three more flags. A proxy can do that. |
| Reloading | Reread the files when they are used and more than a second old. | SIGHUP needs a hook in every deployment tool. inotify misses replaced symlinks. |
| Reloading the CA | `VerifyConnection` with the current pool, at both ends. | `RootCAs` is fixed for the life of a gRPC client connection's credentials. |
| Tokens on the command line | No such flag. | A flag with a warning. |

A certificate and its key are two files, so a reload can see one without the other. The set is used only if the key
matches and the chain verifies against the CA file. That also stops a node from adopting a certificate that its own
CA file does not cover yet.

Go's verifier lets a certificate with no extended key usage serve any purpose. The first version therefore accepted
one as a node's. It is now refused explicitly.

## Measurements

Three nodes and the driver on 4 cores of an AMD EPYC VM that other jobs loaded heavily (load average above 100 on 32 cores).

- **End to end, TLS was not measurable.** The table below has three alternating pairs of
  `lagbound bench --nodes 3 [--secure] --records 100000 --duration 20s --rate 6000 --recall-queries 0`.
- **A 20 s CPU profile** of one node under the same traffic, 11.78 s of samples: `crypto/tls` without its system calls
  2.5%, token checks 0.3%, request metrics 0.3%.
- **Memory was the real cost,** and the benchmark's few connections hide it. 400 idle HTTP connections, each after a
  300 kB request and a 240 kB response, held 19 kB each in heap and stack without TLS, and 65 kB with it. The connection
  limit assumed 32 KiB, so at 512 MiB a full set of TLS connections would have taken about 30 MiB more than planned. The
  limit now counts 48 KiB more for each. The gRPC limit uses the same figure, unmeasured.

| three alternating runs | plaintext | `--secure` |
|---|---|---|
| CPU per created record, all nodes (µs) | 194, 164, 191 | 180, 196, 166 |
| CPU for 20 s of mixed traffic, all nodes (s) | 53.2, 43.1, 44.6 | 49.6, 46.5, 47.3 |
| CPU per search (µs) | 1,296, 1,296, 1,218 | 1,187, 1,361, 1,262 |
| Median write latency (ms) | 9.1, 9.7, 14.3 | 9.9, 8.4, 8.6 |
| Peak RSS (MiB) | 174, 173, 175 | 174, 174, 174 |
