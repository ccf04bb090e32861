# 0.4.0 against earlier releases

0.4.0 was built for large nodes. These runs check what that costs on the stand-in: three nodes of 512 MiB with 1,000,000 x 64.

## Against 0.3.0

f234048 (old) and a249e33 (new) alternated on an idle 32-core AMD EPYC (family 25) with AVX2 only. No run had a violation.

`bench --nodes 3 --cpus-per-node 8 --mix churn --closed-loop --batch-size 250 --concurrency 32 --duration 15s --purge-fraction 0.08 --purge-start 3s --search-only-duration 3s --recall-queries 20`
Each version ran its own `bench`, so the searches beside the writes and the recall classes differ. The purge outlasts the writes by 2 s.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 |
|---|---|---|---|---|---|---|
| CPU time withheld by the host, s | 2.1 | 0.6 | 0.4 | 10.5 | 0.8 | 0.5 |
| creates/s | 66,747 | 74,677 | 73,660 | 69,667 | 69,209 | 70,186 |
| CPU per create, µs | 191.7 | 179.1 | 184.5 | 196.8 | 209.8 | 201.4 |
| searchable changes/s | 107,529 | 114,588 | 121,798 | 109,999 | 118,228 | 116,667 |
| CPU per change, µs | 184.1 | 169.8 | 160.3 | 199.8 | 183.7 | 185.4 |
| refused | 43.8% | 43.5% | 41.7% | 18.4% | 31.1% | 18.1% |
| write p99, ms | 45.0 | 36.0 | 34.2 | 108.2 | 95.2 | 105.3 |
| search p99, ms | 31.9 | 20.8 | 20.6 | 39.4 | 37.4 | 39.5 |
| highest lag, ms | 1519 | 1424 | 1432 | 1108 | 1028 | 1148 |
| purge time, s | 13.8 | 13.7 | 13.7 | 13.7 | 13.7 | 13.9 |
| unfiltered searches/s | 16,839 | 16,797 | 16,917 | 15,277 | 15,964 | 16,857 |
| CPU per unfiltered search, µs | 397 | 388 | 405 | 468 | 459 | 417 |
| search mix/s, µs each | | | | 15,538, 644 | 16,099, 617 | 16,898, 570 |
| field queries/s, µs each | | | | 14,620, 590 | 14,994, 557 | 15,732, 520 |
| unfiltered recall | 1.000 | 1.000 | 0.995 | 0.990 | 1.000 | 0.995 |
| lowest recall | 1.000 | 1.000 | 0.990 (price 50%) | 0.985 (category 9%, same) | 0.9667 (mix: own category) | 0.980 (category 9%, same) |
| peak RSS, MiB | 376 | 380 | 380 | 406 | 405 | 404 |

At this size 0.4.0 is no faster. By medians it takes 9% more CPU time per create and per change, and 16% more per unfiltered search. Earlier builds
of 0.4.0 had measured 0-4% and 8.5%, and the difference was not investigated. Writes now [wait up to 100 ms](read-delay.md) before a refusal, which explains their p99.

## Against the first working version

8a9ff08 and 1f3e090 alternated three times on an idle 32-core AMD EPYC, with `--records 500000 --duration 8s` and no purge. No run had a violation.
An attempt with the whole command timed out on an overloaded host.

| | 8a9ff08 | 1f3e090 |
|---|---|---|
| creates/s, µs each | 54,400-55,000, 293-297 | 62,800-66,600, 169-188 |
| changes/s, µs each | 58,500-62,800, 327-349 | 116,700-126,000, 156-170 |
| write p99, search p99, ms | 214-323, 440-509 | 106-108, 32-41 |
| unfiltered searches/s, µs each | 9,100-9,420, 1,704-1,799 | 15,900-16,500, 392-414 |
