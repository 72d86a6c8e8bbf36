package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/tools/checker"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// Pack is Collect for a run on several machines, each of which calls it after Drain. It parses the part's attempts,
// the execution logs on this machine, and the slices of the audit log that are assigned to the named guards.
// The machine of one guard also writes the result of a replay.
func (b *Bench) Pack(ctx context.Context, part int, guards []string) error {
	run, plan, err := readPlan(b.Directory)
	if err != nil {
		return err
	}
	if part < 0 || part >= run.Parts {
		return fmt.Errorf("--part must be from 0 to %d, got %d", run.Parts-1, part)
	}
	if len(guards) > 0 {
		b.waitForCredits(ctx, run, plan.Scenario)
	}
	logs, err := b.newLogOpener(guards)
	if err != nil {
		return err
	}
	sources := checker.Sources{ExecutionLogs: b.findExecutionLogs(run)}
	generatorCount := plan.Scenario.Client.Generators
	for generator := part * generatorCount; generator < min((part+1)*generatorCount, run.Generators); generator++ {
		sources.Generators = append(sources.Generators, generator)
	}
	replayGuard := selectReplayGuard(run)
	auditSlices := listAuditSlices(run, replayGuard)
	sources.AuditSliceCount = len(auditSlices)
	for index, slice := range auditSlices {
		if slices.Contains(guards, slice.guard) {
			sources.AuditSlices = append(sources.AuditSlices, logs.makeSource(ctx, index, slice))
		}
	}
	var group errgroup.Group // A failed replay does not cancel the pack, which is of use without it.
	group.Go(func() error { return checker.WritePack(ctx, b.Directory, part, sources) })
	if slices.Contains(guards, replayGuard) {
		group.Go(func() error {
			log, err := audit.Open(ctx, logs.sources...)
			if err != nil {
				return fmt.Errorf("open the audit log: %w", err)
			}
			return b.writeReplay(ctx, log)
		})
	}
	err = group.Wait()
	if logs.isClusterUnreadable.Load() {
		err = errors.Join(err, b.addVoidReason(part, fmt.Sprintf("the cluster did not serve its log, and the disk of %s "+
			"may lack the last commits, which then count as lost", strings.Join(guards, ", "))))
	}
	return err
}

func (b *Bench) addVoidReason(part int, reason string) error {
	path := history.GetObservationsPath(b.Directory, part)
	var observations history.Observations
	if err := history.ReadJSON(path, &observations); err != nil {
		return err
	}
	observations.Errors = append(observations.Errors, reason)
	return history.WriteJSON(path, observations)
}

func (b *Bench) writeReplay(ctx context.Context, log *audit.Log) error {
	replay, err := log.Replay(ctx)
	if err != nil {
		return fmt.Errorf("replay the audit log: %w", err)
	}
	return history.WriteJSON(filepath.Join(b.Directory, history.ReplayFile), replay)
}

// findExecutionLogs returns the logs on this machine, by index of run.Workers.
func (b *Bench) findExecutionLogs(run *history.Run) map[int]string {
	byName := make(map[string]string)
	for _, node := range b.Cluster.ListNodes(pki.RoleWorker) {
		byName[node.Name] = node.ExecutionLog
	}
	paths := make(map[int]string)
	for index, worker := range run.Workers {
		if _, err := os.Stat(byName[worker.Name]); err == nil {
			paths[index] = byName[worker.Name]
		}
	}
	return paths
}

// makeAuditQuery selects all records that can be the run's.
func makeAuditQuery(run *history.Run) audit.Query {
	query := audit.Query{From: time.UnixMicro(run.Start).Add(-run.Limits.ClockTolerance).Truncate(time.Second)}
	if models := run.ListModels(); len(models) == 1 {
		query.Model = run.GetModelName(models[0])
	}
	return query
}

// selectReplayGuard returns the guard that hosts the most shards, and so reads the least over the network.
func selectReplayGuard(run *history.Run) (selected string) {
	shardCounts := make(map[string]int)
	for _, guard := range slices.Concat(run.ShardVoters...) {
		shardCounts[guard]++
		if shardCounts[guard] > shardCounts[selected] {
			selected = guard
		}
	}
	return selected
}

// auditSlice is a range of time of one shard's log, and the guard on whose machine it is read.
type auditSlice struct {
	shard protocol.ShardID
	query audit.Query
	guard string
}

// listAuditSlices divides each shard's log by time among its voters. It omits replayGuard, which has as much to do.
func listAuditSlices(run *history.Run, replayGuard string) (result []auditSlice) {
	for shard, voters := range run.ShardVoters {
		if len(voters) > 1 {
			voters = slices.DeleteFunc(slices.Clone(voters), func(guard string) bool { return guard == replayGuard })
		}
		query := makeAuditQuery(run)
		for position, guard := range voters {
			query.To = time.Time{}
			if position+1 < len(voters) {
				offset := (run.GetEnd() - run.Start) * int64(position+1) / int64(len(voters))
				query.To = time.UnixMicro(run.Start + offset).Truncate(time.Second)
			}
			result = append(result, auditSlice{protocol.ShardID(shard), query, guard})
			query.From = query.To
		}
	}
	return result
}

// logOpener reads from this machine's disks what they hold, and the rest from the cluster.
type logOpener struct {
	sources             []audit.Source
	isClusterUnreadable atomic.Bool
}

func (b *Bench) newLogOpener(guards []string) (*logOpener, error) {
	var directories audit.Directories
	for _, name := range guards {
		node := b.Cluster.FindNode(name)
		if node == nil || node.Role != pki.RoleGuard {
			return nil, fmt.Errorf("--guard %q is not a guard of the cluster file", name)
		}
		if node.DataDirectory != "" {
			directories = append(directories, node.DataDirectory)
		}
	}
	config, err := remote.NewConfig(b.Cluster)
	cluster := remote.NewSource(config)
	opener := new(logOpener)
	opener.sources = []audit.Source{
		optionalSource{Source: directories, alternative: cluster, onError: func(err error) {
			b.printProgress("warning: reading from the cluster instead of the disk: %v", err)
		}},
		optionalSource{Source: cluster, alternative: directories, onError: func(err error) {
			b.printProgress("warning: reading from the disk alone: %v", err)
			opener.isClusterUnreadable.Store(true)
		}},
	}
	return opener, err
}

func (o *logOpener) openShard(ctx context.Context, shard protocol.ShardID) (*audit.Log, error) {
	var sources []audit.Source
	for _, source := range o.sources {
		sources = append(sources, shardSource{source, shard})
	}
	return audit.Open(ctx, sources...)
}

func (o *logOpener) makeSource(ctx context.Context, index int, slice auditSlice) checker.AuditSlice {
	var log *audit.Log
	return checker.AuditSlice{
		Index: index,
		Name:  fmt.Sprintf("the log of shard %d from %s", slice.shard, slice.query.From.UTC().Format(time.RFC3339)),
		// Every export has the control group's records of its range of time.
		RepeatsCapacities: slice.shard > 0,
		Open: func() (_ io.ReadCloser, err error) {
			log, err = o.openShard(ctx, slice.shard)
			if err != nil {
				return nil, fmt.Errorf("open the audit log: %w", err)
			}
			reader, writer := io.Pipe()
			go func() { writer.CloseWithError(log.Export(ctx, slice.query, writer)) }()
			return reader, nil
		},
		ComputeUsage: func() (*history.Usage, error) { return computeUsage(ctx, log, slice.query) },
	}
}

func computeUsage(ctx context.Context, log *audit.Log, query audit.Query) (*history.Usage, error) {
	usage, err := log.ComputeUsage(ctx, query)
	if err != nil {
		return nil, fmt.Errorf("compute usage: %w", err)
	}
	result := new(history.Usage)
	for _, bill := range usage.Tenants {
		if bill.Totals != (audit.Totals{}) {
			result.Tenants = append(result.Tenants, history.TenantUsage{
				Name: bill.Name, BilledRequests: bill.BilledRequests,
				PromptTokens: bill.PromptTokens, CompletionTokens: bill.CompletionTokens,
			})
		}
	}
	return result, nil
}

// shardSource presents the logs of all other shards as empty.
type shardSource struct {
	audit.Source
	shard protocol.ShardID
}

func (s shardSource) ListSegments(ctx context.Context, group uint32) ([]audit.Segment, error) {
	if group != protocol.ControlGroup && group != s.shard.Group() {
		// A listing without segments would mean that no source has the log.
		readNothing := func(context.Context) ([]wal.Entry, error) { return nil, nil }
		return []audit.Segment{{FirstIndex: 1, Read: readNothing, ReadFirst: readNothing}}, nil
	}
	return s.Source.ListSegments(ctx, group)
}

// optionalSource omits a log that it cannot list, if alternative has it. A run may end with a damaged disk, or
// without a majority.
type optionalSource struct {
	audit.Source
	alternative audit.Source
	onError     func(error)
}

func (s optionalSource) ListSegments(ctx context.Context, group uint32) ([]audit.Segment, error) {
	segments, err := s.Source.ListSegments(ctx, group)
	if err == nil {
		return segments, nil
	}
	alternatives, alternativeErr := s.alternative.ListSegments(ctx, group)
	if len(alternatives) == 0 {
		return nil, errors.Join(err, alternativeErr)
	}
	s.onError(fmt.Errorf("%s: %w", protocol.GetGroupName(group), err))
	return nil, nil
}
