# SGLang's abort on NaN was completed and billed

- **Found by** an independent tester (a model), from SGLang's source.
- **Symptom.** A generation that SGLang ended on a token outside its vocabulary was billed, and `/v1/messages` reported the stop sequence "NaN happened".
- **Cause.** SGLang reports it as `stop` with that `matched_stop`, and the worker read only `finish_reason`.
- **Fix.** It is an unbilled `worker_error`, unless the request has that text in `stop` or `stop_regex`: a tenant could otherwise end any stream for free.
- **Test.** `TestSGLangsAbortOnNaNIsAFailure`, on a mock.
- **Cost.** One search of each finished choice.
