# Measuring a request without a tokenizer

**Problem.** `max_request_tokens` compared body bytes ÷ 4. Through a real client under a limit of 8,000, a prompt of 5,000 token IDs, 6,000 escaped CJK
characters and one 100 kB image were each best-effort, while 9,000 one-digit token IDs were assured. `05e2e58` is the last commit with that rule.

## Options

| Option | Result |
|---|---|
| A tokenizer in the gateway | Not built. It differs for each model, and knows nothing of images |
| Decoded characters ÷ 4 | Over the true count on English: 7,500 for 6,306 tokens of the GPL's text. A covered request would lose its floor |
| The larger of words and characters ÷ 6, with a CJK character as 3 | Chosen |

The chosen count over the true one, on up to 30 kB of each text:

| Text | `cl100k_base` | `o200k_base` |
|---|---|---|
| GPL 3, Apache 2.0, Newton's Opticks | 0.79, 0.83, 0.73 | 0.79, 0.84, 0.73 |
| Go, Python | 0.64, 0.81 | 0.65, 0.80 |
| Program messages in German, Russian | 0.59, 0.44 | 0.67, 0.62 |
| The same in Chinese, Japanese, Korean | 0.50, 0.50, 0.50 | 0.61, 0.66, 0.69 |

Text fields are listed, not media fields: servers keep adding forms of media, and an unknown one must not be counted by its bytes. A media part counts 1,
because any larger figure is too high for some model.

gjson's iterators scan a value again at each level and copy strings with escapes. A cursor over the validated text finds the fields and counts in one pass.
`BenchmarkSummarizeBody`, one run each on a shared machine: 728 ns before and 580 ns after for a 256-byte prompt, 1.21 and 1.13 ms for 1 MB, with no allocation.

## What I missed

The simulator takes its prompt length from the gateway's count. The new rule dropped the JSON and the padding from each scenario's requests, so every scenario
became lighter, which would have looked like a gain. The generator now writes one word for each four bytes of the body, and a test fixes the sizes.

## Keys that look like ULIDs

Half of all keys of 26 hexadecimal digits parse as ULIDs, and were refused as too old or too new: 48 of 100. Treating only times ahead of the clock as random
was rejected: the archive skips runs by a key's time, so a key must parse alike forever. The bounds are therefore constants, 2016 and 2060. They alone would still
refuse 0.15% of hexadecimal keys, hence the rules on the alphabet. Random keys in the ULID's own alphabet cannot be told apart.
