# A steady slow reader lost its billed response

- **Found by** two independent testers (models), of clients and of stress.
- **Symptom.** A 13 MB response that was read at 4 to 32 KiB/s, above the documented minimum of 2.1, was cut over HTTP/2 and through both shipped proxies.
- **Cause.** The gateway demanded visible progress every 30 s. Kernels, HTTP/2 libraries and proxies buffer megabytes, and show a read only when much of that is gone. The worker dropped an output one minute after its last Read, and nginx gave up after 60 s.
- **Fix.** Each 64 KiB that the client has received extend its deadline by the 30 s that it may take to read them, up to 128 minutes. The worker keeps an output for that long while its reader is connected, and the proxies wait longer. nginx no longer buffers responses. Counting only acknowledged bytes in each 30 s would not do: a receiver opens its window in large steps too.
- **Test.** `TestHTTP2ClientHasTimeToReadWhatItHasBuffered`, `TestHTTP2StreamThatWaitsForTheSocketIsNotReset`, `TestSocketIsClosedOnlyAfterTheTimeToReadWhatWasReceived`, `TestOutputIsKeptForASlowReaderOnAnOpenSession`.
- **Cost.** A client that stops reading holds its tenant's buffers for as long as one that reads at the minimum rate, and no longer for 30 s. It can hold a graceful stop until its timeout.
