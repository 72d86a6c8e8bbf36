package checker

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const auditChunkBytes = 1 << 20

// ingest copies every per-request record into the partitions, and checks each worker's slots.
func ingest(ctx context.Context, directory string, e *runData, partitions *partitions, total *aggregate) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	ingestFile := func(path string, read func(io.Reader) error) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			file, err := history.OpenRecords(path)
			if err != nil {
				return err
			}
			if err := errors.Join(read(file), file.Close()); err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			}
			return nil
		})
	}
	capacities := make([][]history.Capacity, len(e.auditPaths))
	for index, path := range e.auditPaths {
		ingestFile(path, func(source io.Reader) (err error) {
			capacities[index], err = ingestAudit(ctx, source, e.run, partitions)
			return err
		})
	}
	for node := 0; e.hasExecutions && node < len(e.run.Workers); node++ {
		ingestFile(history.GetExecutionsPath(directory, e.run.Workers[node].Name), func(source io.Reader) error {
			part := newAggregate(e)
			defer total.merge(part)
			return part.ingestExecutions(source, node, partitions)
		})
	}
	for generator := range e.run.Generators {
		ingestFile(history.GetAttemptsPath(directory, generator), func(source io.Reader) error {
			writer := newSpillWriter[history.Attempt](partitions.attempts)
			err := history.ReadAttempts(source, e.run, func(attempt history.Attempt) { writer.add(attempt.Request, attempt) })
			return errors.Join(err, writer.flush())
		})
	}
	err := group.Wait()
	e.capacities = slices.Concat(capacities...)
	slices.SortStableFunc(e.capacities, func(a, b history.Capacity) int { return cmp.Compare(a.Time, b.Time) })
	return err
}

func ingestAudit(
	ctx context.Context,
	source io.Reader,
	run *history.Run,
	partitions *partitions,
) ([]history.Capacity, error) {
	type chunk struct {
		text       string
		capacities []history.Capacity
	}
	parser := history.NewAuditParser(run)
	queue := make(chan *chunk)
	group, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			writer := newSpillWriter[history.AuditEvent](partitions.events)
			for next := range queue {
				for line := range strings.Lines(next.text) {
					event, capacity, err := parser.Parse(strings.TrimSpace(line))
					switch {
					case err != nil:
						return err
					case event.Type == history.AuditCapacity:
						next.capacities = append(next.capacities, capacity)
					case event.Type != history.AuditOther:
						writer.add(event.Request, event)
					}
				}
				next.text = ""
			}
			return writer.flush()
		})
	}
	var chunks []*chunk
	group.Go(func() error {
		defer close(queue)
		scanner := bufio.NewScanner(source)
		scanner.Buffer(make([]byte, auditChunkBytes), auditChunkBytes)
		scanner.Split(splitWholeLines)
		for scanner.Scan() {
			chunks = append(chunks, &chunk{text: scanner.Text()})
			select {
			case queue <- chunks[len(chunks)-1]:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return scanner.Err()
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var capacities []history.Capacity
	for _, parsed := range chunks {
		capacities = append(capacities, parsed.capacities...)
	}
	return capacities, nil
}

// splitWholeLines is a bufio.SplitFunc that returns all the whole lines in the buffer as one token.
func splitWholeLines(data []byte, atEOF bool) (int, []byte, error) {
	length := len(data)
	if !atEOF {
		length = bytes.LastIndexByte(data, '\n') + 1
	}
	if length == 0 {
		return 0, nil, nil
	}
	return length, data[:length], nil
}

// slotUsage is one hosted worker's starts and ends. An edge is time<<1, plus 1 for a start, so that
// an end sorts before a start of the same microsecond.
type slotUsage struct {
	slots int
	edges []int64
}

// ingestExecutions reads one worker process's log and checks that no hosted worker exceeded its slots (P3).
func (t *aggregate) ingestExecutions(source io.Reader, node int, partitions *partitions) error {
	writer := newSpillWriter[history.Execution](partitions.executions)
	workers := make(map[string]*slotUsage)
	tornCount, err := history.ReadExecutions(source, t.run.ID, func(execution *history.HostedExecution) {
		end := execution.End
		if end == 0 {
			end = t.timeline.workers[node].findCrash(execution.Start)
		}
		// An earlier run's unfinished execution may have ended in a crash that this run knows nothing of.
		if execution.IsOfAnotherRun && execution.Start < t.run.Start {
			return
		}
		usage := workers[execution.Worker]
		if usage == nil {
			usage = &slotUsage{slots: execution.Slots}
			workers[execution.Worker] = usage
		}
		usage.edges = append(usage.edges, execution.Start<<1|1, end<<1)
		if !execution.IsOfAnotherRun && int(execution.Tenant) < len(t.run.Tenants) {
			execution.Node = uint16(node)
			writer.add(execution.Request, execution.Execution)
		}
	})
	// The last record may be torn because the worker is still running.
	if crashCount := t.timeline.workers[node].countCrashes(); err == nil && tornCount > crashCount+1 {
		err = fmt.Errorf("%d records are torn, but the worker crashed %d times", tornCount, crashCount)
	}
	for name, usage := range workers {
		slices.Sort(usage.edges)
		running := 0
		for _, edge := range usage.edges {
			running += int(edge&1)*2 - 1
			if edge&1 == 1 && running > usage.slots {
				t.reportViolation(
					ruleSlotsExceeded,
					edge>>1,
					1,
					"worker %s ran %d requests on %d slots",
					name,
					running,
					usage.slots,
				)
			}
		}
	}
	return errors.Join(err, writer.flush())
}
