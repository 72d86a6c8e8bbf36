# A file write was allowed to modify the log's entries

- **Found by** a review (by a model) of the assumptions about libraries.
- **Symptom.** None in production: only Pebble's in-memory file does so, in race builds.
- **Cause.** `vfs.File.Write` may modify its argument, and was used as an `io.Writer`, which must not.
- **Fix.** The writer passes a copy.
- **Test.** `TestFileWriteDoesNotModifyTheCallersData`.
- **Cost.** One copy of each background write.
