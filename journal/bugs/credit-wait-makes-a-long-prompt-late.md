# The wait for streams' credits makes a long prompt late (open)

- **Found by** three runs of `scenarios/tokens/mooncake.yaml` on `1efb8982`, one after the other on three cores of a shared machine. The first overlapped with a compilation on those cores.

| Run | Verdict | Covered by P7; late | Mean steal in each phase, % | Useful work in the flooded phases, % |
|---|---|---|---|---|
| 1 | Passes | 753; 0 | 0, 0, 0, 0 | 57, 74, 87 |
| 2 | **Fails P7** (`deadline_missed`) | 747; 1 | 0, 11, 5, 8 | 53, 75, 87 |
| 3 | Passes | 752; 0 | 1, 0, 0, 31 | 60, 72, 85 |

- **Symptom.** A stream with a prompt of 94,764 tokens got its first token after 8.086 s, with a deadline of 8 s. Its contract had 148 covered requests, and so may lose none.
  The earlier failures that were traced were [unary requests](long-contexts-delay-unary-requests.md); none was late here.
- **Cause,** from the audit log and the workers' records. The prompt needs 5.19 s on an idle server, just within the two thirds that P7 covers. A failover and three rejections took 0.18 s.
  The fourth worker held it for 2.0 s, which is the least wait of `getMaxCreditWait`, whatever the prompt still needs. Meanwhile another assured prompt started, which had 0.8 s left, so the server then took 5.90 s. Steal may have added the last 86 ms, but the rule leaves only a twelfth of the deadline for all of that.
- **Attempt.** A shorter least wait, which is one constant. Simulated floods of long conversations, 12 seeds, about 15,000 covered streams in each cell:

| Least wait, of the deadline | Late; slow, with a deadline of 5 s | Of 8 s |
|---|---|---|
| **A quarter (shipped)** | 0; 35 | 0; 36 |
| An eighth | 6; 126 | 0; 96 |
| None | 3; 171 | 3; 245 |

Both have three to seven times the slow streams, the last beyond the 1% of P10, and no fewer late requests. Those new late requests were not traced. The simulation does not show the bug itself, so it cannot show a gain either, and the scenario was not run with the variants.
Such a prompt needs [a worker without young streams](long-prompt-slows-young-streams.md). Keeping other prompts from starting during its wait was not tried.

- **Test.** Expected to fail: `TestWaitForCreditsLeavesACoveredPromptItsDeadline`.
