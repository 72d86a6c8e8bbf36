package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// flushDelay lets workers flush their execution logs, and separates two readings of usage.
const flushDelay = 500 * time.Millisecond

// Collect adds the cluster's records to the directory: the audit export, usage, the result of a
// replay, and links to the execution logs that are on this machine.
func (b *Bench) Collect(ctx context.Context) error {
	run, plan, err := readPlan(b.Directory)
	if err != nil {
		return err
	}
	b.waitForCredits(ctx, run, plan.Scenario)
	b.printProgress("reading the audit log")
	remoteConfig, err := remote.NewConfig(b.Cluster)
	if err != nil {
		return err
	}
	query := makeAuditQuery(run)
	// Tickets that no client saw may still be open. One that outlasts the drain time is for the checker to report.
	var log *audit.Log
	var usage *audit.Usage
	deadline := time.Now().Add(plan.Scenario.Client.Drain)
	for usage == nil || usage.OpenTickets > 0 && time.Now().Before(deadline) {
		wait.Sleep(ctx, flushDelay)
		if log, err = remote.Open(ctx, remoteConfig); err != nil {
			return fmt.Errorf("open the audit log: %w", err)
		}
		if usage, err = log.ComputeUsage(ctx, query); err != nil {
			return fmt.Errorf("compute usage: %w", err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return exportAudit(ctx, log, query, filepath.Join(b.Directory, history.AuditFile)) })
	group.Go(func() error { return b.writeReplay(ctx, log) })
	return errors.Join(
		group.Wait(),
		history.WriteJSON(filepath.Join(b.Directory, history.UsageFile), usage),
		b.linkExecutionLogs(),
	)
}

// exportAudit renames the file into place, so that the checker never takes a partial export for lost decisions.
func exportAudit(ctx context.Context, log *audit.Log, query audit.Query, path string) error {
	file, err := os.Create(path + ".partial")
	if err != nil {
		return err
	}
	encoder, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err == nil {
		err = errors.Join(log.Export(ctx, query, encoder), encoder.Close())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("export the audit log: %w", err)
	}
	return os.Rename(file.Name(), path)
}

// linkExecutionLogs keeps the logs that were copied into the directory from other machines.
func (b *Bench) linkExecutionLogs() error {
	for _, node := range append(b.Cluster.ListNodes(pki.RoleWorker), b.Cluster.Successors...) {
		if _, err := os.Stat(node.ExecutionLog); err != nil {
			continue
		}
		link := history.GetExecutionsPath(b.Directory, node.Name)
		if err := os.MkdirAll(filepath.Dir(link), 0o700); err != nil {
			return err
		}
		if err := os.Symlink(node.ExecutionLog, link); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}
