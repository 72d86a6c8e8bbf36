// Package wal stores one replica of a replicated log, which is also the audit log.
//
// A replication directory holds:
//
//	hot/NUMBER.wal         preallocated files of checksummed frames, one fdatasync per frame
//	sealed/FIRST-LAST.seg  compressed, hash-chained segments of committed entries
//	sealed/head            index and chain hash of the newest sealed entry
//	sealed/pruned          index and chain hash of the newest pruned entry
//	sealed/lost            ranges of sealed entries that no member has
//	snapshots/INDEX.snap   the state machine at the end of a sealed segment
//	identity               group, member and inode of this directory
//	minimum-log            the last entry of the log that a resumption chose, until this log has a later one
//	damaged/               corrupt files, kept for inspection
//
// Store is the single writer. OpenReader, Verify, Archive and Prune work with or without a
// running Store. README.md specifies the formats, and docs/storage.md the recovery rules.
package wal
