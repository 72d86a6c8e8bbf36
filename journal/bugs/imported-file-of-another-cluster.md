# `--import-results` serves the file of another cluster

- **Found by:** a review of the promises (by a model).
- **Symptom:** Given another cluster's file of 0.3.0, a worker serves its results for tickets with the same shard, ID, tenant ID and token counts.
- **Open:** no fix was found. I compared each field of the file with what a cluster still knows of a closed ticket:

  | The file has | The table of request IDs has |
  |---|---|
  | Shard, ticket, tenant, token counts | The same; already compared |
  | Assignment ID, durations | Neither. Only the audit log has them, which workers cannot read |
  | An expiry, by the worker's clock | The window. [A comparison by clocks](legacy-result-of-a-lost-period.md) lost results, and cannot separate clusters that ran together |

  Two clusters with equal tickets thus give a worker identical inputs, as the test does. Distrusting the whole file at its first mismatch would help only if that lookup came first, and one ticket ID that a restore reused would lose all other results. It was not built.
- **Test:** `TestImportedFileOfAnotherClusterServesNoResult`, expected to fail.
