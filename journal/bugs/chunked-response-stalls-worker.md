# A large response of unknown length stalled the worker

- **Found by** an independent tester (a model) of large inputs and slow links.
- **Symptom.** Beside responses of 138 MB, 20 of 301 conforming requests were late.
- **Cause.** The buffer doubled on the event loop, in copies of up to 128 MiB.
- **Fix.** The response is kept in blocks, and joined off the loop in steps of 256 KiB. A job that is preempted meanwhile frees its slots at once.
- **Test.** `TestResponseOfUnknownLengthIsNotMovedOnTheEventLoop`, `TestCancelledJobDoesNotWaitForItsResponseToBeParsed`.
- **Cost.** None measured.
