# Another URL of the same store deletes every result

- **Found by:** two independent testers (models), of result stores and of operations.
- **Symptom:** After `apply` of the same directory with a trailing slash, or of another endpoint of the same bucket, 20 of 20 billed results were lost at a graceful restart.
- **Cause:** A worker wrote each result to the new URL and removed it from the former one. It compared only the two strings, so it removed the object that it had just written.
- **Fix:** A result keeps its copies in former shared stores until it is fetched or expires, and then all are removed. Only the copy in `--data-dir` goes at once, because no shared store has its key.
- **Tried:** nothing else was built. Normalized URLs miss endpoints, symbolic links and mounts. An ID in the marker needs the permission to get, which workers lack, and a copied store would have the same ID.
- **Cost:** a result that outlives a change takes room in both stores.
- **Test:** `TestAnotherURLOfTheSameStoreLosesNoResult`, `TestCopyInAFormerSharedStoreStaysUntilTheResultIsFetched`.
