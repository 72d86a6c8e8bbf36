# One long unary chat withdrew a healthy Ollama worker

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** Ollama ran one request at a time under `--slots 4`. A unary chat of over 10 s made the worker unready, and failed with 502.
- **Cause.** A probe waited behind the chat, which no longer ran as a stream and so showed no progress. The worker believed that a slot was free: its measurement counted streams that had run one after another.
- **Fix.** The measurement counts the streams that are open together. Without a measurement Ollama counts as having one slot, its default. A full Ollama is checked through its runner, as before.
- **Cost.** With `--cancel-delay`, a busy Ollama gets no probe, so a hang that leaves its runner's health check answering is found only when a request is overdue. For any other server with that flag, `--slots` must still be right.
- **Test.** `TestLongUnaryJobOnAServerWithFewerSlotsIsNoHang`.
