package record

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A record starts with a varint: its kind in the low kindBits bits, and its omissions above them.
const kindBits = 4

// omissions lists the fields that a record leaves out because they have their usual values. Every replica
// transfers, writes, hashes and compresses each byte, so the three records of a typical request have few others.
type omissions uint32

// The omissions of a Decision, with the value that each implies. "Previous" is within the entry.
const (
	omitID            omissions = 1 << iota // the previous one plus 1
	omitHandle                              // the previous one, or the gateway's DecidedBelow, plus 1
	omitCause                               // CodeNone
	omitClass                               // BestEffort, and none of Conforming, OpaqueID, Stream and OutsideShare
	impliesConforming                       // with omitClass: Assured and Conforming instead
	omitOverride                            // OverrideNone
	omitModel                               // the previous one
	omitKey                                 // the previous one's distance from its tenant ID
	omitProposal                            // not Present
	omitIDLength                            // the request ID is a canonical UUID
	includesRedirect                        // the inverse of an omission: the attempt has a protocol.Redirect
	includesAdapter                         // the attempt has an Adapter
	impliesMetered                          // the attempt has IsMetered
)

const (
	// omitNumbers says that an Assign is the next assignment, and of the latest Decision.
	omitNumbers omissions = 1
	// omitStatus says that an Outcome is an exactly billed completion without BackendStatus or a first token.
	omitStatus omissions = 1
	// impliesKeyless says that an Outcome has IsKeyless.
	impliesKeyless omissions = 2
	// includesOwnerships says that a Plans record has Shard and Ownerships.
	includesOwnerships omissions = 1
	// includesModelIDs says that a Plans record has ModelIDs.
	includesModelIDs omissions = 2
	// includesTokens says that a Plans record has CapacityTokens.
	includesTokens omissions = 4
	// includesEdits says that a Plans record has Edits.
	includesEdits omissions = 8
)

func selectIf(condition bool, selected omissions) omissions {
	if condition {
		return selected
	}
	return 0
}

func getKeyOffset(attempt *protocol.Attempt) int64 { return int64(attempt.Key) - int64(attempt.Tenant) }

// findOmissions returns what the encoding of the next record leaves out. It also sets uuid.
func (b *deltaBase) findOmissions(next Record) omissions {
	switch next := next.(type) {
	case *Decision:
		attempt := &next.Attempt
		isConforming := next.Class == protocol.Assured && next.Conforming
		hasUsualClass := isConforming || next.Class == protocol.BestEffort && !next.Conforming
		return selectIf(next.ID == b.decision+1, omitID) |
			selectIf(attempt.Handle == b.handle+1, omitHandle) |
			selectIf(next.Cause == protocol.CodeNone, omitCause) |
			selectIf(hasUsualClass && !attempt.Stream && !next.OutsideShare && !attempt.OpaqueID, omitClass) |
			selectIf(isConforming, impliesConforming) |
			selectIf(next.Override == protocol.OverrideNone, omitOverride) |
			selectIf(attempt.Model == b.model, omitModel) |
			selectIf(getKeyOffset(attempt) == b.keyOffset, omitKey) |
			selectIf(!next.Proposal.Present, omitProposal) |
			selectIf(!attempt.Redirect.IsZero(), includesRedirect) |
			selectIf(attempt.Adapter != 0, includesAdapter) |
			selectIf(attempt.IsMetered, impliesMetered) |
			selectIf(requestid.ParseCanonicalUUID(attempt.RequestID, &b.uuid), omitIDLength)
	case *Assign:
		return selectIf(next.Ticket == b.decision && next.Assignment == b.assignment+1, omitNumbers)
	case *Plans:
		return selectIf(len(next.Ownerships) > 0, includesOwnerships) | selectIf(len(next.ModelIDs) > 0, includesModelIDs) |
			selectIf(len(next.CapacityTokens) > 0, includesTokens) | selectIf(len(next.Edits) > 0, includesEdits)
	case *Outcome:
		outcome := &next.Outcome
		return selectIf(
			outcome.Cause == protocol.CodeNone && outcome.Billed && !outcome.NeverStarted && outcome.BackendStatus == 0 &&
				outcome.FirstToken == 0 && outcome.FirstContentTime == 0 && outcome.SkippedTime == 0 && !outcome.Estimated &&
				outcome.CachedTokens == 0,
			omitStatus,
		) | selectIf(next.IsKeyless, impliesKeyless)
	}
	return 0
}
