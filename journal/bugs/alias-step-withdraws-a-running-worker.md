# The changelog's `--alias` step withdrew a running 0.4.0 worker

- **Found by** an independent tester (a model) of the upgrade steps.
- **Symptom.** After llama.cpp had restarted with `--alias`, the old worker stayed unready.
- **Cause.** That worker expects the name that the server listed first, which is its file's.
- **Fix.** The step now starts with `--backend-model`, which needs no restart of the server, and says to stop the old worker before adding an alias.
- **Test.** None in Go: only the text changed. Both orders were run with llama.cpp and the 0.4.0 binary.
