# A worker writes the store's marker into an empty mount point

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** A worker restarted while the shared directory was unmounted. 5 of 5 intact results became `result_lost`, for good.
- **Cause:** Each process created the marker, which exists to tell a store from an empty mount point.
- **Fix:** Only a [pending store](mistyped-store-blocks-final-answers.md) gets a new marker. Each later write to a directory first checks that it exists, so no result is hidden under the mount either.
- **Cost:** one `stat` for each write. An operator who empties the directory must create the marker. In cluster version 0 the bug remains.
- **Test:** `TestWorkerWritesNothingToAnEmptyMountPoint`.

## Every worker initialized a pending store

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** `result_store` was set, or set back, while one of two workers had only the mount point. Both wrote a marker, `status --check` passed, and 26 to 33 of 60 billed results were `result_unavailable` after that worker's drain.
- **Cause:** The exception for a pending store applied to every worker. No single worker can tell a new directory from an empty mount point.
- **Fix:** Each process writes a vote into the directory, and creates the marker only if it sees recent votes of most workers. A directory that has the marker needs none. In four runs the unmounted worker wrote no marker, and `status --check` failed.
- **Not chosen:** an ID in the marker, which the catalog would have to keep and each write to read.
- **Cost:** A new directory that half of the workers or fewer can write stays pending.
- **A regression of that,** found by an independent tester (a model) of the change: coming from `data-dir`, one worker of two without the mount made all 40 asynchronous requests time out. Workers now keep using `--data-dir` once an attempt on a pending directory has failed (`TestUnusablePendingDirectoryLeavesTheDataDirectoryInUse`).
- **Open:** If most workers lack the mount, they initialize the mount point. They see exactly what workers with a new, empty share see, so only a marker that the operator creates could tell them, which 0.4.0's procedure lacks (`TestLoneWorkerWritesNoMarkerToAnEmptyMountPoint`).
- **Test:** `TestOnlyTheDirectoryOfMostWorkersGetsAMarker`.
