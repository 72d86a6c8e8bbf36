package admin

import (
	"context"
	"net/http"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const planPath = "/v1/plan"

// PlanResult is the response of POST /v1/plan, whose body is an ApplyRequest. Nothing is changed.
type PlanResult struct {
	ApplyResult
	// Refusal is the error with which the setting survive would refuse the apply.
	Refusal string `json:"refusal,omitempty"`
}

// Plan returns the effect of request, and of the loss of each zone afterwards.
func (c *Client) Plan(ctx context.Context, request ApplyRequest) (*PlanResult, error) {
	result := new(PlanResult)
	return result, c.sendWithRetries(ctx,
		apiCall{method: http.MethodPost, path: planPath, body: request, result: result, isDryRun: true})
}

func (s *server) planTenants(ctx context.Context, r *request) (any, error) {
	var body ApplyRequest
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	command, err := buildApplyCommand(body, s.node.ListGateways())
	if err != nil {
		return nil, err
	}
	command = control.PrecedeBoundaryPlans(enforceDecisionCapacity(command, s.node.GetDecisionCapacity))
	before := s.node.GetCatalog()
	after, err := control.Preview(before, s.node.Now(), command)
	if err != nil {
		return nil, err
	}
	before, after = control.RemoveBoundaryPlans(before, after.Time), control.RemoveBoundaryPlans(after, after.Time)
	result := PlanResult{ApplyResult: s.buildApplyResult(ctx, r, body, before, after)}
	if err := checkApplySurvival(before, after); err != nil {
		result.Refusal = err.Error()
	}
	return result, nil
}

// reportZones returns the ZoneReport of after, with the present states of the replicas.
func (s *server) reportZones(ctx context.Context, r *request, after *catalog.Catalog) ZoneReport {
	var reports map[uint32][]replicaReport
	if len(after.ListZones()) > 0 {
		reports = s.gatherReports(ctx, after, r.token, true)
	}
	return buildZoneReport(after, reports, r.URL.Path == planPath)
}
