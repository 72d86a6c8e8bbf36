package catalog

import "github.com/floorguard/floorguard/internal/net/codec"

// The control log repeats the whole catalog in checkpoints, from which a reader continues after a lost segment.
// A catalog can exceed the size of an entry, so consecutive changes carry its parts.

// checkpointPartBytes bounds the size that a checkpoint adds to one change.
const checkpointPartBytes = 256 << 10

// CheckpointPart is a range of an encoded snapshot. The snapshot is of the catalog before the change with Offset 0.
type CheckpointPart struct {
	// TotalBytes is the size of the snapshot, or 0 if the change has no part.
	TotalBytes, Offset uint64
	Data               []byte
}

// Code implements codec.Codable.
func (p *CheckpointPart) Code(c *codec.Coder) {
	if codec.Uint(c, &p.TotalBytes); p.TotalBytes > 0 {
		codec.Uint(c, &p.Offset)
		codec.Bytes(c, &p.Data)
	} else if c.IsDecoding() {
		*p = CheckpointPart{}
	}
}

// CheckpointWriter encodes the changes of one leadership. It starts a checkpoint with the first change, and after
// each seal once the changes since the last checkpoint are as large as that. So it at most doubles the log.
type CheckpointWriter struct {
	remaining   CheckpointPart
	sealedIndex uint64
	changeBytes uint64 // since the start of the last checkpoint
	// plans are those of the last change that had any. They differ from the catalog's if replicas have corrected them.
	plans Plans
}

// EncodeChange returns the entry for change, which follows current. sealedIndex is the end of the last sealed
// segment. No part makes the entry exceed maxEntryBytes.
func (w *CheckpointWriter) EncodeChange(
	current *Catalog,
	change *Change,
	sealedIndex uint64,
	maxEntryBytes int,
) []byte {
	isDue := w.remaining.TotalBytes == 0 || sealedIndex != w.sealedIndex && w.changeBytes >= w.remaining.TotalBytes
	if isDue && len(w.remaining.Data) == 0 {
		snapshot := codec.Append(nil, current.Snapshot())
		*w = CheckpointWriter{CheckpointPart{TotalBytes: uint64(len(snapshot)), Data: snapshot}, sealedIndex, 0, w.plans}
	}
	if plans := change.Plans; change.PlansVersion != 0 {
		if len(w.plans) > 0 && w.plans.IsEqual(current.Plans) { // So edits also fit the plans of the log as written.
			change = change.withEditsOf(current.Plans)
		}
		w.plans = plans
	}
	change = change.withFutureEditsOf(current.FutureContracts)
	entry := codec.Append(nil, change)
	w.changeBytes += uint64(len(entry))
	if len(w.remaining.Data) == 0 {
		return entry
	}
	const headerBytes = 32
	size := min(len(w.remaining.Data), checkpointPartBytes, maxEntryBytes-headerBytes-len(entry))
	if size <= 0 {
		if w.remaining.Offset == 0 { // The snapshot would be out of date at the next change.
			w.remaining = CheckpointPart{}
		}
		return entry
	}
	extended := *change
	extended.Checkpoint = CheckpointPart{w.remaining.TotalBytes, w.remaining.Offset, w.remaining.Data[:size]}
	w.remaining.Offset, w.remaining.Data = w.remaining.Offset+uint64(size), w.remaining.Data[size:]
	return codec.Append(nil, &extended)
}
