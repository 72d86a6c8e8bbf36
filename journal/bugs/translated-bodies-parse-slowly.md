# The check of translated requests tripled their parsing time

- **Found by:** the benchmark of `translated-invalid-request-uses-floor.md`, which caused it.
- **Cause,** by a profile: 52% of the time was in the check. gjson passes a long string byte by byte at each level of nesting, and decodes it if it has an escape sequence. The check also built images' URLs and tools' arguments.
  Another 14% searched every message for the names of reasoning blocks, as 0.4.0 did.
- **Fix:** The reader of requests uses `jsonscan.Value`, which finds a string's end with one vector search, and the check builds neither. The count of tokens notes a reasoning block as it passes.
  Then a string of under 16 bytes was made to cost no call.

`BenchmarkSummarizeMessages`, the least and the most of three alternated runs on 3 cores of a busy machine:

| Build | 75 bytes, µs | Conversation of 400 KB, ms | Image of 1 MB, ms | 30,000 empty messages, ms |
|---|---|---|---|---|
| 0.4.0, without the check | 0.4 to 0.7 | 0.38 to 0.64 | 1.0 to 1.3 | 4.8 to 8.0 |
| Before | 2.5 to 2.9 | 1.5 to 1.6 | 3.4 to 3.7 | 15.0 to 15.7 |
| `jsonscan.Value`, and no search | 1.4 to 2.7 | 0.44 to 0.56 | 0.18 to 0.47 | 10.1 to 16.5 |
| And short strings | 1.8 to 2.2 | 0.34 to 0.46 | 0.26 to 0.33 | 8.8 to 13.2 |

Bodies of text are now faster than in 0.4.0. A small one still costs about 1.3 µs more, and one of only structure 1.7 times as much. An index of the whole body would save the repeated passes,
and was not built: it would take ten times the memory of a body of digits.

- **Cost:** `context_management.edits` must be an array; an object was accepted.
- **Tests:** `FuzzValueAgreesWithGJSON`. In 54,000 fuzzed bodies, the old and the new reader gave the same chats, and refused the same.
