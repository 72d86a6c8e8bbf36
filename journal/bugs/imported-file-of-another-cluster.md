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
- **Built and undone** (`experiments/claimed-import-file.patch`): the first cluster that imports a file records its ID beside it, and no other serves it. The marked test passes, because it counts the clusters that serve.
  But when the wrong cluster imported first, it served the result, and the owner no longer did. The wrong answer stays, and a loss is added.
- **Why no worker can decide:** exchange the two clusters' roles as the file's owner, and every input of both workers stays the same. So a rule serves for both or for neither, or picks by order, which is wrong in one case.
  Serving for neither removes `--import-results`, and loses the results of 0.3.0. The remaining way is a comparison of the durations with the audit log, by a command with an admin token. It was not built.
- **Test:** `TestImportedFileOfAnotherClusterServesNoResult`, expected to fail.
