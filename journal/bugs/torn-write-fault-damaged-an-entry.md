# The `tear` fault damaged an acknowledged entry

- **Symptom.** `restarts.yaml` lost its control majority in 8 of 71 runs.
- **Cause.** The fault, not the product. It wrote its bytes 32 after a file's last non-zero byte, and a control entry can end with 40 zeros. So it corrupted an acknowledged entry on a majority, which then rightly refused to vote.
- **Fix.** The fault writes past the last complete frame (`93de7dec`). None of 42 runs failed afterwards.
