# A worker writes the store's marker into an empty mount point

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** A worker restarted while the shared directory was unmounted. 5 of 5 intact results became `result_lost`, for good.
- **Cause:** Each process created the marker, which exists to tell a store from an empty mount point.
- **Fix:** Only a [pending store](mistyped-store-blocks-final-answers.md) gets a new marker. Each later write to a directory first checks that it exists, so no result is hidden under the mount either.
- **Cost:** one `stat` for each write. An operator who empties the directory must create the marker. In cluster version 0 the bug remains.
- **Test:** `TestWorkerWritesNothingToAnEmptyMountPoint`.
