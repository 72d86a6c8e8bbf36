# Parts of a best-effort batch stay narrow on a server with a fixed cost (open)

- **Found by** an independent tester (a model) of [the limit on parts](wide-embedding-part-delays-contract.md), of which it is a regression.
- **Symptom.** On an idle worker whose server takes 40 ms for a part of any width, with a shortest deadline of 300 ms, a best-effort batch of 64 inputs of 800 words ran one input at a time instead of ten. It took 2.8 s instead of 0.43 s.
- **Cause.** `getMaxPartBytes` grows a part only by the ratio of `MaxPromptDelay` to the previous part's time. If one input's part takes over half of that delay, the limit never reaches a second input.
- **State.** Open, and found after the release's code was final. No fix was tried. A part of one input cannot separate the fixed cost from that of its bytes, so a fix must try a wider part, or subtract a probe's time.
- **Test.** `TestPartsWidenOnAServerWhosePartTimeIsFixed`, expected to fail.
