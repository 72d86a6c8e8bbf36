# Seven best-effort requests a second saturated a gateway

- **Found by** an independent tester (a model) of large inputs and slow links.
- **Symptom.** Bodies with 1.7 million members made a fifth of another tenant's requests late.
- **Cause.** The throttle counted bytes, but parsing costs time for each item.
- **Fix.** Before it is parsed, a throttled body counts at least 16 bytes for each comma, opening bracket and backslash. Bodies within a contract's floor remain unthrottled.
- **Test.** `TestBodyOfManyItemsIsThrottledByItsParsingCost`.
- **Cost.** Beyond the floor, large lists of token IDs get as little as an eighth of the bandwidth.
