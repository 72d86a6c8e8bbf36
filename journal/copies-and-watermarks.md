# Copies, watermarks and unlinked sources

## The problem

Three defaults treated missing evidence as proof that nothing was lost. Old copies of all directories resumed as a move, which revived revoked keys. Only `dev` set `--watermark-dir`,
so a rolled-back volume voted. And the audit reader omitted a directory that ended before another's pruned range, or had a shorter unsealed tail, even if a restore separated them.

## Copies

| Option | Verdict |
|---|---|
| Treat every copy as a restore | Rejected on paper: a migration would suspend all keys, and leave its month's bills without `final` for ever |
| Refuse every copy until `--restored` | The same cost, and a new data disk in the same machine needs an operator |
| **Resume if the original watermark or `--moved` shows the copy to be current** | Chosen. Moves keep their old path, and an unknown copy has a cause that never resumes |

A watermark that was copied with its directory is as old as that, so it records the inode of its own directory. A watermark of another replica ID used to be discarded; it shows that
another directory has served since, so it now counts as a rollback. `CauseMoved` must not override `CauseCopied`, or copying a refused directory once more would validate it.
The weakness of `--moved` is that it can be left in a manifest. The watermarks still catch an old copy on the same machines then.

## The default watermark directory

| Option | Verdict |
|---|---|
| None: require the flag or a waiver | Breaks every released command line |
| Beside `--data-dir` | On the released Kubernetes manifest that is the same volume, so it would start and detect nothing |
| The credentials directory | Read-only under systemd and Kubernetes |
| **`$XDG_STATE_HOME`** | Chosen. It is on the machine's disk, so only a rollback of the machine takes it. Where it is not writable, as in the released unit and image, the guard exits and names the flag |

A missing watermark says nothing. Treating it as a loss would stop a cluster whose volumes are all attached to new machines. So a container with a writable but temporary home is unprotected.
Writing the watermark before each acknowledgement would close the window of 200 ms, but puts a second disk's sync on every commit. It was not built.

`init` refuses fewer than three guards unless `--replicas` states the count. Loopback clusters are exempt, because they have one machine at any size.

## Sources

Directories are merged only if their sealed ranges overlap or adjoin, and unsealed entries are compared too. That replaced the omission of disjoint replicas and the comparison of terms.
Accepting a disjoint replica of the same epoch was rejected: a restore by 0.2.0 has no epoch. The cost is an error, which names the missing range, for a moved replica beside a pruned one without the archive.

## Cost

Non-test lines: copies, watermarks and `init` +238 and -114, sources +40 and -88. Each replica syncs one more file five times a second.
`BenchmarkCommit` with 8 KiB entries, three alternating runs on 4 cores of a busy machine, watermarks on the same disk:

| Watermarks | p50 ms | p99 ms |
|---|---|---|
| Without | 0.81, 0.63, 0.72 | 2.7, 1.9, 2.5 |
| With | 0.64, 0.60, 0.59 | 2.3, 1.9, 1.8 |

The difference is noise. The Kubernetes manifest needs a second volume for each guard, and was only parsed.
