# An I/O error removed a worker's saved results

- **Found by:** a developer (a model), from reading.
- **Symptom:** A failed read at the start deleted the file.
- **Cause:** Every read error was taken for damage.
- **Fix:** The worker exits with the error and keeps the file.
- **Test:** `TestUnreadableResultFileIsKept`.
- **Cost:** The worker does not start until the file is readable or removed.
