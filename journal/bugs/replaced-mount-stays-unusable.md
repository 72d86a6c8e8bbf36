# A shared directory stays unusable after its hung mount is replaced

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** After a hang of 100 s and `umount -l`, no asynchronous request completed until the worker was restarted.
- **Cause:** The calls on the old mount never return, and had taken all 256 permits that bound the blocked threads.
- **Fix:** While no permit is free or returned, one trial runs at growing intervals. If it returns, the store gets new permits. A stalled write to a directory is repeated after 10 s and 1 s for each block.
- **Cost:** a hang of a day blocks about 830 more threads, and its repair is noticed within 4 minutes.
- **Test:** `TestDirectoryWorksAgainAfterItsHungMountIsReplaced`.
