# A sweep of a directory store failed when a file vanished

- **Found by:** an independent tester (a model) of clients' histories, in the nodes' logs.
- **Symptom:** A sweep logged an error and stopped, although the store was healthy.
- **Cause:** `fileblob` reads each listed file's attributes, and fails the page if another process has removed the file.
- **Fix:** A directory store is listed with `fs.WalkDir`, which reads only names. A worker's listing of its saved results uses the same code.
- **Cost:** None.
- **Test:** `TestConcurrentSweepsOfADirectoryDoNotFail`, which failed in 5 of 5 runs before.
