package wire

import (
	"errors"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// EncodeFeeds merges consecutive feeds into as few messages as possible. A feed
// with Workers ends a message, because its loads exclude all later events.
func EncodeFeeds(feeds []protocol.Feed) (messages []*learnerv1.Feed) {
	first := 0
	for index := range feeds {
		if feeds[index].Workers != nil || index == len(feeds)-1 {
			messages = append(messages, mergeFeeds(feeds[first:index+1]))
			first = index + 1
		}
	}
	return messages
}

func mergeFeeds(feeds []protocol.Feed) *learnerv1.Feed {
	startCount, endCount := 0, 0
	for index := range feeds {
		startCount += len(feeds[index].Starts)
		endCount += len(feeds[index].Ends)
	}
	message := &learnerv1.Feed{StartedWorkers: make([]uint32, 0, startCount)}
	if endCount > 0 {
		message.Ends = newEnds(endCount)
	}
	row := 0
	for _, feed := range feeds {
		for _, start := range feed.Starts {
			message.StartedWorkers = append(message.StartedWorkers, uint32(start.Worker))
		}
		for index := range feed.Ends {
			setEnd(message.Ends, row, &feed.Ends[index])
			row++
		}
	}
	if workers := feeds[len(feeds)-1].Workers; workers != nil {
		message.Workers = encodeWorkers(workers)
	}
	return message
}

// DecodeFeed overwrites feed, reusing the memory of its Starts and Ends. The
// protocol omits JobStart.Assigned, JobEnd.Assigned and the exact cause of a failure.
func DecodeFeed(feed *protocol.Feed, message *learnerv1.Feed) error {
	ends, workers := message.GetEnds(), message.GetWorkers()
	endCount, workerCount := len(ends.GetWorker()), len(workers.GetWorker())
	err := errors.Join(
		checkFeatures(ends.GetFeatures(), endCount),
		checkColumns(
			"ends",
			endCount,
			len(ends.GetAssignedAtStart()),
			len(ends.GetAssured()),
			len(ends.GetResult()),
			len(ends.GetPromptTokens()),
			len(ends.GetCompletionTokens()),
			len(ends.GetQueueUs()),
			len(ends.GetFirstTokenUs()),
			len(ends.GetExecutionUs()),
		),
		checkColumns(
			"workers",
			workerCount,
			len(workers.GetModel()),
			len(workers.GetSlots()),
			len(workers.GetCapacityRps()),
			len(workers.GetAssigned()),
		),
	)
	if err != nil {
		return err
	}
	feed.Starts = resize(feed.Starts, len(message.GetStartedWorkers()))
	feed.Ends = resize(feed.Ends, endCount)
	feed.Workers = nil
	for index, worker := range message.GetStartedWorkers() {
		feed.Starts[index] = protocol.JobStart{Worker: protocol.WorkerID(worker)}
	}
	for index := range feed.Ends {
		feed.Ends[index] = getEnd(ends, index)
	}
	if workers != nil {
		feed.Workers = make([]protocol.WorkerLoad, workerCount)
	}
	for index := range feed.Workers {
		feed.Workers[index] = protocol.WorkerLoad{
			Worker: protocol.WorkerID(workers.Worker[index]), Model: protocol.ModelID(workers.Model[index]),
			Slots: workers.Slots[index], CapacityRPS: workers.CapacityRps[index], Assigned: workers.Assigned[index],
		}
	}
	return nil
}

func encodeWorkers(rows []protocol.WorkerLoad) *learnerv1.Workers {
	table := &learnerv1.Workers{}
	allocateColumns(len(rows), &table.Worker, &table.Model, &table.Slots, &table.CapacityRps, &table.Assigned)
	for index, row := range rows {
		table.Worker[index], table.Model[index] = uint32(row.Worker), uint32(row.Model)
		table.Slots[index] = row.Slots
		table.CapacityRps[index] = row.CapacityRPS
		table.Assigned[index] = row.Assigned
	}
	return table
}

func newEnds(rowCount int) *learnerv1.Ends {
	table := &learnerv1.Ends{
		Features: newFeatures(rowCount),
		Assured:  make([]bool, rowCount),
		Result:   make([]learnerv1.Result, rowCount),
	}
	allocateColumns(rowCount, &table.Worker, &table.AssignedAtStart, &table.PromptTokens, &table.CompletionTokens,
		&table.QueueUs, &table.FirstTokenUs, &table.ExecutionUs)
	return table
}

func setEnd(table *learnerv1.Ends, index int, row *protocol.JobEnd) {
	outcome := &row.Outcome
	setFeatures(table.Features, index, &row.Features)
	table.Worker[index], table.AssignedAtStart[index] = uint32(row.Worker), row.AssignedAtStart
	table.Assured[index], table.Result[index] = row.Class == protocol.Assured, encodeResult(outcome)
	table.PromptTokens[index], table.CompletionTokens[index] = outcome.PromptTokens, outcome.CompletionTokens
	table.QueueUs[index] = encodeDuration(outcome.WorkerQueue)
	table.FirstTokenUs[index] = encodeDuration(outcome.FirstToken)
	table.ExecutionUs[index] = encodeDuration(outcome.Execution)
}

func getEnd(table *learnerv1.Ends, index int) protocol.JobEnd {
	return protocol.JobEnd{
		Worker: protocol.WorkerID(table.Worker[index]), AssignedAtStart: table.AssignedAtStart[index],
		Features: getFeatures(table.Features, index), Class: decodeClass(table.Assured[index]),
		Outcome: protocol.Outcome{
			Cause: decodeCause(table.Result[index]), NeverStarted: table.Result[index] == learnerv1.Result_RESULT_NEVER_STARTED,
			PromptTokens: table.PromptTokens[index], CompletionTokens: table.CompletionTokens[index],
			WorkerQueue: decodeDuration(table.QueueUs[index]), FirstToken: decodeDuration(table.FirstTokenUs[index]),
			Execution: decodeDuration(table.ExecutionUs[index]),
		},
	}
}

func encodeResult(outcome *protocol.Outcome) learnerv1.Result {
	switch {
	case outcome.NeverStarted:
		return learnerv1.Result_RESULT_NEVER_STARTED
	case outcome.Cause == protocol.CodeNone:
		return learnerv1.Result_RESULT_COMPLETED
	case outcome.Cause == protocol.CodeWorkerLost, outcome.Cause == protocol.CodeWorkerError && outcome.BackendStatus == 0:
		return learnerv1.Result_RESULT_WORKER_FAILED
	default:
		return learnerv1.Result_RESULT_INTERRUPTED
	}
}

func decodeCause(result learnerv1.Result) protocol.Code {
	switch result {
	case learnerv1.Result_RESULT_COMPLETED:
		return protocol.CodeNone
	case learnerv1.Result_RESULT_WORKER_FAILED:
		return protocol.CodeWorkerError
	default:
		return protocol.CodeCancelled
	}
}
