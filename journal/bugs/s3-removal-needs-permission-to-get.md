# With the documented S3 permissions, workers delete nothing

- **Found by:** two independent testers (models), of result stores and of outside servers.
- **Symptom:** With only the permissions to put and delete, each removal got 403, and 20 of 20 fetched results stayed in the bucket.
- **Cause:** `Bucket.Delete` of gocloud.dev sends `HeadObject` first, to report a missing key.
- **Fix:** The store calls the SDK's `DeleteObject`.
- **Cost:** none; a removal needs one request instead of two.
- **Test:** `TestRemovalNeedsOnlyThePermissionToDelete`.
