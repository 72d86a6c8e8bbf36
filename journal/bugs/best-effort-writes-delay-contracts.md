# Best-effort results delay a contract's asynchronous requests

- **Found by:** two independent testers (models), of result stores and of limits.
- **Symptom:** With 80 ms for each write, a best-effort flood made 83 to 100% of a contract's asynchronous requests late, by up to 14.5 s.
- **Cause:** All writes shared one FIFO queue and 32 writers.
- **Fix:** Each priority has its own queue and writers, and its tenants take turns. A large result counts as up to four writes, so that fewer of them queue on a saturated link. A write for which no completion waits is best-effort.
- **Cost:** a worker can have 192 writes in progress instead of 32, but only 8 best-effort ones of over 384 KiB.
- **Test:** `TestConformingWriteWaitsForNoOtherPriority`, `TestTenantsTakeTurnsInAWriteQueue`.
