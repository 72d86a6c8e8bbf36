package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Only a ticket's admission has its tenant. Prune therefore saves the tenants of the tickets that are open after the
// last pruned entry, so that an export of one tenant can skip those of the others. Ticket IDs never repeat, so an old
// file is incomplete but not wrong. An export fails at a ticket that the file lacks.

// prunedTicketsName is a file in a shard's directory: an EntryRange whose one entry is PrunedTickets as JSON.
const prunedTicketsName = "pruned-tickets"

// PrunedTickets maps open tickets whose admissions were pruned to their tenants.
type PrunedTickets map[protocol.DecisionID]protocol.TenantID

// ReadPrunedTickets implements Source.
func (d Directories) ReadPrunedTickets(_ context.Context, group uint32) PrunedTickets {
	tickets := PrunedTickets{}
	for _, directory := range d {
		var stored PrunedTickets
		if readPrunedFile(filepath.Join(directory, protocol.GetGroupName(group), prunedTicketsName), &stored) {
			maps.Copy(tickets, stored)
		}
	}
	return tickets
}

// pruneShard is wal.Prune, with an update of the shard's PrunedFiles from the archive.
func pruneShard(
	ctx context.Context,
	dataDirectory, archiveDirectory string,
	group uint32,
	writeFile prunedFileWriter,
) (int, error) {
	name := protocol.GetGroupName(group)
	path, archivePath := filepath.Join(dataDirectory, name), filepath.Join(archiveDirectory, name)
	contracts := NewTimelineCache(archiveDirectory, dataDirectory)
	openArchive := func() (*summaryFiles, error) {
		reader, err := wal.OpenReaderAfterGaps(archivePath)
		if err != nil {
			return nil, err
		}
		files := newSummaryFiles(reader, archivePath)
		files.contracts = contracts
		return files, nil
	}
	before, beforeError := wal.OpenReaderWithLostGaps(path)
	// The rollup comes first, so that an interruption or a concurrent backup never finds the segments gone without it.
	// On a full disk it must follow them. replacePrunedSummaries repeats it, and reports any error.
	if archive, err := openArchive(); err == nil && beforeError == nil {
		lastIndex := min(archive.getLastIndex(), newSummaryFiles(before, path).getLastIndex())
		_ = savePrefixRollup(ctx, path, archive, lastIndex)
	}
	removedCount, pruneError := wal.Prune(ctx, path, archivePath)
	after, afterError := wal.OpenReaderWithLostGaps(path)
	archive, archiveError := openArchive()
	// wal.Prune accepts a log with a gap that is under repair, which a reader refuses. The next prune updates the files.
	if beforeError != nil || afterError != nil || archiveError != nil {
		return removedCount, pruneError
	}
	var err error
	if before.Start.Index < after.Start.Index {
		segments := archive.listSegments()
		segments = segments[findSegment(segments, before.Start.Index+1):findSegment(segments, after.Start.Index+1)]
		tickets := Directories{dataDirectory}.ReadPrunedTickets(ctx, group)
		if err = tickets.applySegments(ctx, group, segments); err == nil {
			err = writeFile(filepath.Join(path, prunedTicketsName), after.Start.Index, tickets)
		}
	}
	rollupError := replacePrunedSummaries(ctx, path, after, archive)
	if errors.Is(rollupError, errNoPrefixRollup) { // No repetition can change that.
		slog.Warn("reading the pruned periods needs --archive", "group", name, "error", rollupError)
		rollupError = nil
	}
	return removedCount, cmp.Or(pruneError, err, rollupError)
}

func (p PrunedTickets) applySegments(ctx context.Context, group uint32, segments []Segment) error {
	s := &scan{filter: filter{from: minTime, to: maxTime}, onEntry: func(*entry) {}}
	var decoder record.Decoder
	var events []event
	for entries, err := range readSegments(ctx, segments, 1) {
		if err != nil {
			return err
		}
		for _, stored := range entries {
			source, err := newShardEntry(&decoder, group, stored)
			if err == nil {
				events, err = s.appendEvents(events[:0], &decoder, &source, 0)
			}
			if err != nil {
				return err
			}
			for index := range events {
				switch next := &events[index]; next.kind {
				case eventAdmit:
					p[next.id] = next.tenant
				case eventOutcome:
					delete(p, next.id)
				default:
				}
			}
		}
	}
	return nil
}

// readPrunedFile reports whether it has decoded the value of writePrunedFile into target.
func readPrunedFile(path string, target any) bool {
	data, err := os.ReadFile(path)
	return err == nil && decodePrunedFile(data, target)
}

func decodePrunedFile(data []byte, target any) bool {
	content, err := DecodeEntryRange(data)
	return err == nil && len(content.Entries) == 1 && json.Unmarshal(content.Entries[0].Data, target) == nil
}

// prunedFileWriter is the type of writePrunedFile.
type prunedFileWriter func(path string, prunedIndex uint64, value any) error

// ignoreFullDisk makes writeFile keep the old file on a full disk, which a running guard can fill again at once.
// Readers treat an old file as incomplete.
func ignoreFullDisk(writeFile prunedFileWriter) prunedFileWriter {
	return func(path string, prunedIndex uint64, value any) error {
		if err := writeFile(path, prunedIndex, value); !wal.IsDiskFull(err) {
			return err
		}
		return nil
	}
}

func writePrunedFile(path string, prunedIndex uint64, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	content := EntryRange{prunedIndex, prunedIndex, []wal.Entry{{Index: prunedIndex, Data: data}}}
	return atomicfile.WriteWithDirectoryOwner(path, content.Encode(), 0o600)
}

// isOfAnotherTenant reports whether ticket id, whose admission was pruned, is known not to be of the selected tenant.
func (s *scan) isOfAnotherTenant(ctx context.Context, join *ticketJoin, group uint32, id protocol.DecisionID) bool {
	if s.tenant == 0 {
		return false
	}
	if join.pruned == nil {
		join.pruned = PrunedTickets{}
		for _, source := range s.log.sources {
			maps.Copy(join.pruned, source.ReadPrunedTickets(ctx, group))
		}
	}
	tenant, isKnown := join.pruned[id]
	return isKnown && tenant != s.tenant
}
