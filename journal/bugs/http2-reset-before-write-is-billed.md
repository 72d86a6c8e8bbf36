# An HTTP/2 stream that was reset just before its first content was billed

- **Found by:** an independent tester (a model), who saw four such bills once, on saturated cores.
- **Symptom:** On real processes, clients that reset their streams around the first token were billed in 486 of the 486 cases in which the gateway wrote the content after the reset had arrived.
- **Cause:** The gateway compared the time at which it read the RST_STREAM with the time at which it buffered the content. A round buffers the workers' output, then reads the clients, and then writes.
  Only input that had waited for over 10 ms had the kernel's time of arrival.
- **Fix:** Just before the write, the gateway records how much input its kernel has received. A reset within that input precedes the content.
  2 of 944 such cases were then billed, which fits a reset between the two system calls, and all 1,209 streams whose content came first.
- **Cost:** One `ioctl` for each write that has the first content of an HTTP/2 stream.
- **Limit:** HTTP/2 does not say what a client had received when it reset a stream, so content that crosses the reset on the network is billed, as written.
- **Test:** `TestOutputIsLostOnlyIfTheResetArrivedBeforeItsWrite`.
