# A shared directory stays unusable after its hung mount is replaced

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** After a hang of 100 s and `umount -l`, no asynchronous request completed until the worker was restarted.
- **Cause:** The calls on the old mount never return, and had taken all 256 permits that bound the blocked threads. If a process's first call hung, it also held the store's mutex, and that gateway had intact results credited.
- **Fix:** While no permit is free or returned, one trial runs at growing intervals. If it returns, the store gets new permits. A directory is opened without the mutex. A stalled write to a directory is repeated after 10 s and 1 s for each block.
- **Cost:** a hang of a day blocks about 830 more threads, and its repair is noticed within 4 minutes.
- **Test:** `TestDirectoryWorksAgainAfterItsHungMountIsReplaced`.
