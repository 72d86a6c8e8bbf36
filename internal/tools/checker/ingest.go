package checker

import (
	"bufio"
	"bytes"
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

func (e *runData) ingestAuditSlice(
	ctx context.Context,
	slice AuditSlice,
	events, keylessEvents *recordWriter[history.AuditEvent],
) (auditSummary, error) {
	summary := auditSummary{Index: slice.Index}
	source, err := slice.Open()
	if err != nil {
		return summary, err
	}
	err = ingestAudit(ctx, source, e.run, events, keylessEvents, &summary)
	err = errors.Join(err, source.Close())
	if slice.RepeatsCapacities {
		summary.Capacities = nil
	}
	if err == nil && slice.ComputeUsage != nil {
		summary.Usage, err = slice.ComputeUsage()
	}
	if err != nil {
		return summary, fmt.Errorf("read %s: %w", slice.Name, err)
	}
	return summary, nil
}

func ingestAudit(
	ctx context.Context,
	source io.Reader,
	run *history.Run,
	events, keylessEvents *recordWriter[history.AuditEvent],
	summary *auditSummary,
) error {
	type chunk struct {
		text       string
		capacities []history.Capacity
		credits    []history.AuditEvent
	}
	parser := history.NewAuditParser(run)
	queue := make(chan *chunk)
	group, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			batch, keylessBatch := events.newBatch(), keylessEvents.newBatch()
			defer batch.flush()
			defer keylessBatch.flush()
			for next := range queue {
				for line := range strings.Lines(next.text) {
					event, capacity, err := parser.Parse(strings.TrimSpace(line))
					switch {
					case err != nil:
						return err
					case event.Type == history.AuditCapacity:
						next.capacities = append(next.capacities, capacity)
					case event.Type == history.AuditCredit:
						next.credits = append(next.credits, event)
					case event.Type == history.AuditOther:
					case event.GeneratedID != 0:
						event.Request = event.GeneratedID % keylessBucketCount
						keylessBatch.add(event)
					default:
						batch.add(event)
					}
				}
				next.text = ""
			}
			return nil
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
		return err
	}
	for _, parsed := range chunks {
		summary.Capacities = append(summary.Capacities, parsed.capacities...)
		summary.Credits = append(summary.Credits, parsed.credits...)
	}
	return nil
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
// It fills summary, which names the process.
func (e *runData) ingestExecutions(
	source io.Reader,
	summary *workerSummary,
	executions *recordWriter[history.Execution],
) error {
	outages := e.timeline.workers[summary.Node]
	summary.CrashCount = outages.countCrashes()
	batch := executions.newBatch()
	defer batch.flush()
	workers := make(map[string]*slotUsage)
	tornCount, err := history.ReadExecutions(source, e.run.ID, func(execution *history.HostedExecution) {
		end := execution.End
		if end == 0 {
			end = outages.findCrash(execution.Start)
		}
		// An earlier run's unfinished execution may have ended in a crash that this run knows nothing of.
		if execution.IsOfAnotherRun && execution.Start < e.run.Start {
			return
		}
		usage := workers[execution.Worker]
		if usage == nil {
			usage = &slotUsage{slots: execution.Slots}
			workers[execution.Worker] = usage
		}
		usage.edges = append(usage.edges, execution.Start<<1|1, end<<1)
		if !execution.IsOfAnotherRun && int(execution.Tenant) < len(e.run.Tenants) {
			execution.Node = uint16(summary.Node)
			if !e.run.Tenants[execution.Tenant].SendsKeyless {
				execution.Ticket = 0 // Only joinKeylessEvents reads it, and it does not compress.
			}
			batch.add(execution.Execution)
		}
	})
	// The last record may be torn because the worker is still running.
	if err == nil && tornCount > summary.CrashCount+1 {
		err = fmt.Errorf("%d records are torn, but the worker crashed %d times", tornCount, summary.CrashCount)
	}
	findings := newAggregate(e)
	findings.checkSlots(workers)
	summary.Examples = findings.examples[ruleSlotsExceeded]
	if len(summary.Examples) > 0 {
		for _, phase := range findings.phases {
			summary.SlotViolations = append(summary.SlotViolations, phase.violations[ruleSlotsExceeded])
		}
	}
	return err
}

func (t *aggregate) checkSlots(workers map[string]*slotUsage) {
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
}
