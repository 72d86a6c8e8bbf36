package admin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/control"
)

const (
	drainPath         = "/v1/drains"
	drainPollInterval = 250 * time.Millisecond
)

// DrainRequest is the body of POST /v1/drains. In PUT /v1/workers/NAME/drain, the path replaces Names.
type DrainRequest struct {
	control.WorkerSelector
	Drained bool `json:"drained"`
	// Force permits a drain that causes a shortfall, or violates the setting survive.
	Force bool `json:"force,omitempty"`
}

// DrainResult names the selected workers.
type DrainResult struct {
	Workers []string `json:"workers"`
}

// SetWorkersDrained withdraws or restores the capacity of all selected workers, or of none, and returns their names.
func (c *Client) SetWorkersDrained(ctx context.Context, request DrainRequest) ([]string, error) {
	var result DrainResult
	err := c.sendWithRetries(ctx, apiCall{method: http.MethodPost, path: drainPath, body: request, result: &result})
	return result.Workers, err
}

// SetWorkerDrained is SetWorkersDrained for one worker.
func (c *Client) SetWorkerDrained(ctx context.Context, name string, drained, force bool) error {
	_, err := c.SetWorkersDrained(ctx, DrainRequest{control.WorkerSelector{Names: []string{name}}, drained, force})
	return err
}

func (s *server) setWorkersDrained(ctx context.Context, r *request) (any, error) {
	var body DrainRequest
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	if name := r.PathValue("name"); name != "" {
		body.Names = []string{name}
	}
	command := control.SetWorkersDrained(body.WorkerSelector, body.Drained, body.Force)
	_, after, err := s.commitFencedCommand(ctx, r, fenceSingleCommand(r.fencingToken, command))
	if err != nil {
		return nil, err
	}
	// A repeated request changes nothing, and may match workers that have registered since.
	workers, err := body.SelectWorkers(after)
	result := DrainResult{Workers: []string{}}
	for _, worker := range workers {
		if worker.Drained == body.Drained {
			result.Workers = append(result.Workers, worker.Name)
		}
	}
	slices.SortFunc(result.Workers, compareNames)
	return result, err
}

// WaitUntilWorkersIdle returns once the leader of every shard has reported that the drained workers have no ticket.
func (c *Client) WaitUntilWorkersIdle(ctx context.Context, names []string) error {
	names = slices.Sorted(slices.Values(names))
	isBusy := func(worker WorkerStatus) bool {
		_, isNamed := slices.BinarySearch(names, worker.Name)
		return isNamed && (worker.Assigned > 0 || worker.AssignedIncomplete)
	}
	for wait.Sleep(ctx, drainPollInterval) {
		if status, err := c.GetStatus(ctx); err == nil && !status.Stale && !slices.ContainsFunc(status.Workers, isBusy) {
			return nil
		}
	}
	return context.Cause(ctx)
}
