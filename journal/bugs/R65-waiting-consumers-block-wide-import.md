# R65: waiting feed consumers block an import of wide rows

**Found by** a model tester of the clients and connectors.

**How it showed.** With 100 long polls at an idle 128 MiB node, an import of 1,000 rows with 64 fields stored none, and stopped with `OUTCOME_UNKNOWN` after a minute.
Python's `write` failed too. It also showed with 44 fields, and with 120 consumers at 256 MiB, but not with 40 consumers or at 512 MiB.

**Cause.** A large request reserves up to 20/32 of the request memory, under a ceiling of 22/32. The waiting calls hold more than the difference, and no client divides a refused batch.

**Fix.** What long polls and streaming calls hold counts toward those 20/32. Two requests that exceed their reservations still never run together.

**Test.** `TestWaitingConsumersLeaveRoomForTheLargestWrite` fails without the fix. The first case now stores all 1,000 rows.

**Cost.** The largest request can run beside the waiting calls, which hold about 2 MiB with short cursors. That peak was not measured.
