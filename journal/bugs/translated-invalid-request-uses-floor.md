# Requests that no worker serves used the floor

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Five requests with a hosted tool in each window were admitted as assured and got 400, and 15 of 15 valid in-floor requests got 429.
- **Cause.** Only the worker translated a request, after its admission.
- **Fix.** The gateway runs the worker's own reader of both APIs, without building the chat, and its checks of `stop_regex` and `encoding_format`.
  What depends on the server, or on a worker's `--backend-extra-fields`, is still refused after admission.
- **Test.** `TestRequestThatNoWorkerServesIsRefusedBeforeAdmission`.
- **Cost.** A gateway reads a Messages body in 2.7 µs instead of 0.6; a conversation of 400 KB in 1.9 ms instead of 0.6; an image of 1 MB in 4.4 ms instead of 1.4; and 30,000 empty messages in 18 ms instead of 8
  (`BenchmarkSummarizeMessages`, medians of three, on busy cores). Building the messages, as the first version did, took 30 ms and 17 MB for the last. So a large best-effort body of these APIs counts three times in the gateway's throttle. Chats pay one comparison for each field.
