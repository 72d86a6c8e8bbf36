package record

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Credit reverses the bill of a closed ticket whose result was lost. It is booked in the window of its entry's Time.
// It repeats the whole bill, so that a reader needs no earlier entry.
type Credit struct {
	Ticket protocol.DecisionID
	Key    protocol.RequestKey // has the tenant
	Model  protocol.ModelID
	Class  protocol.Class
	// Cause is CodeGatewayLost, CodeWorkerLost, or CodeCancelled if the client left before any output was written.
	Cause                                        protocol.Code
	PromptTokens, CompletionTokens, CachedTokens uint32
	Estimated                                    bool
}

func (*Credit) getKind() kind { return kindCredit }
func (r *Credit) code(c *codec.Coder, base *deltaBase) {
	codec.Delta(c, &r.Ticket, base.decision)
	codec.Array(c, r.Key[:])
	codec.Uint(c, &r.Model)
	codec.Uint(c, &r.Class)
	codec.Uint(c, &r.Cause)
	codec.Uint(c, &r.PromptTokens)
	codec.Uint(c, &r.CompletionTokens)
	codec.Uint(c, &r.CachedTokens)
	codec.Flags(c, &r.Estimated)
}

// GetBill returns the billed fields of the outcome that r reverses.
func (r *Credit) GetBill() protocol.Outcome {
	return protocol.Outcome{
		Billed: true, Estimated: r.Estimated, PromptTokens: r.PromptTokens, CompletionTokens: r.CompletionTokens,
		CachedTokens: r.CachedTokens,
	}
}
