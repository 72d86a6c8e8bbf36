package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// workerNodeName names the one process that hosts every worker.
const workerNodeName = "worker-1"

// recorder writes the files that `floorguard bench` leaves for the checker, except the audit export.
type recorder struct {
	run        history.Run
	attempts   *history.AttemptWriter
	executions *executionlog.Writer

	stopFlushing context.CancelFunc
	flusher      errgroup.Group
}

func newRecorder(directory string, s *scenario.Scenario) (*recorder, error) {
	workers := s.Cluster.Workers
	r := &recorder{
		run: history.Run{
			Version:    history.FormatVersion,
			ID:         1,
			Scenario:   s.Name,
			Model:      s.Model,
			Start:      int64(startTime),
			Voters:     3,
			Parts:      1,
			Generators: 1,
			Limits:     s.Limits,
			Workers: []history.WorkerNode{
				{
					Name:        workerNodeName,
					Workers:     workers,
					CapacityRPS: workers * s.Cluster.CapacityRPS,
					Slots:       workers * s.Cluster.Slots,
				},
			},
		},
	}
	for _, phase := range s.Phases {
		r.run.Phases = append(
			r.run.Phases,
			history.Phase{Name: phase.Name, Seconds: int(phase.Duration / time.Second), Load: phase.Name},
		)
	}
	for _, tenant := range s.ListTenants() {
		r.run.Tenants = append(r.run.Tenants, tenant.Tenant)
	}
	for index := range s.Cluster.Gateways {
		r.run.Gateways = append(r.run.Gateways, fmt.Sprintf("gateway-%d", index+1))
	}
	err := errors.Join(os.Mkdir(filepath.Join(directory, history.ExecutionDirectory), 0o700),
		history.WriteJSON(filepath.Join(directory, history.RunFile), r.run),
		history.WriteJSON(history.GetObservationsPath(directory, 0), history.Observations{}))
	if err != nil {
		return nil, err
	}
	if r.attempts, err = history.CreateAttempts(history.GetAttemptsPath(directory, 0), r.run.ID); err != nil {
		return nil, err
	}
	if r.executions, err = executionlog.Open(history.GetExecutionsPath(directory, workerNodeName)); err != nil {
		return nil, errors.Join(err, r.attempts.Close(false))
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.stopFlushing = cancel
	r.flusher.Go(func() error { return r.executions.Run(ctx) })
	return r, nil
}

func (r *recorder) close() error {
	r.stopFlushing()
	return errors.Join(r.flusher.Wait(), r.attempts.Close(true))
}
