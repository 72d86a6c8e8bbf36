# A late transfer could replace the request IDs with older ones

- **Found by** an independent tester (a model), by reading.
- **Symptom.** In a test, an import took the archive back to an earlier generation. It was not seen in a cluster.
- **Cause.** An import replaced the archive whatever its generation.
- **Fix.** An intact archive ignores an import with no later generation.
- **Test.** `TestImportOfAnEarlierGenerationChangesNothing`.
- **Cost.** An eviction waits while an import replaces the files.
