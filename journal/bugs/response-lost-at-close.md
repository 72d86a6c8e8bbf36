# An HTTP/1.1 response could be lost in the kernel at a close

- **Found by** a developer, from a lead of an independent tester (a model).
- **Symptom.** A response with `Connection: close`, as during a drain, was cut if its slow client sent one more byte.
- **Cause.** The gateway closed the socket 1 s after the kernel had accepted the output. Only HTTP/2 connections waited for its acknowledgement.
- **Fix.** Every connection stays open while output waits for a client that is within its write deadline.
- **Test.** `TestClosingConnectionStaysOpenUntilItsResponseIsReceived`.
- **Cost.** A drain waits for slow HTTP/1.1 readers, up to its timeout.
