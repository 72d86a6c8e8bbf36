# A body in transit made a healthy worker unreachable

- **Found by** two independent testers (models), of clients and of stress.
- **Symptom.** A request of 8 MB over 50 Mbit/s never ran, and got 504 after 4.6 s. Best-effort ones marked healthy workers `unreachable`, and made other tenants late.
- **Cause.** The gateway's ping waited behind the body. After 750 ms it reported the worker, and the leader fenced the assignment before it had arrived.
- **Fix.** The worker [acknowledges each block](bodies-overflow-worker-link.md), so a link that makes progress is never silent. Many small bodies had the same effect,
  so a ping follows each 64 KiB of them. That request now completes in 1.3 s.
- **Test.** `TestBodiesUseTheLinkWithoutOverflowOrFailureReport`, `TestLinkFailureDuringAnUploadIsReported`.
- **Cost.** One small frame in return for each 64 KiB.
