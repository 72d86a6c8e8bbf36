# Requests without `max_tokens` exceeded `tokens_per_minute` tenfold

- **Found by:** an independent tester (a model), from a report about another gateway.
- **Symptom:** 20 overlapping streams were billed 10,040 tokens under a limit of 1,000.
- **Cause:** An open request without a token limit counted no output.
- **Fix:** It counts the moving mean of the tenant's such completions, which starts at 1,024 tokens. The same load is now billed 502.
- **Cost:** The mean restarts with each leader, and the limit can still be exceeded by as much as outputs exceed it. An exact limit would allow only one such request at a time, and the SDKs send none by default.
- **Test:** `TestOpenRequestsWithoutATokenLimitCountTowardTokensPerMinute`.
