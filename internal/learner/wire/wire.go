// Package wire converts between the guard's types and the columnar messages of
// the published learner protocol. Decoders validate their input and never panic.
package wire

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed learner message")

// EncodeFeatures returns a table that shares no memory with rows.
func EncodeFeatures(rows []protocol.Features) *learnerv1.Features {
	table := newFeatures(len(rows))
	for index := range rows {
		setFeatures(table, index, &rows[index])
	}
	return table
}

// DecodeFeatures decodes table, which may be nil, into the memory of rows.
func DecodeFeatures(rows []protocol.Features, table *learnerv1.Features) ([]protocol.Features, error) {
	rowCount := len(table.GetTenant())
	if rowCount > learnerv1.MaxBatchRows {
		return nil, fmt.Errorf(
			"%w: features has %d rows, expected at most %d",
			ErrMalformed,
			rowCount,
			learnerv1.MaxBatchRows,
		)
	}
	if err := checkFeatures(table, rowCount); err != nil {
		return nil, err
	}
	rows = resize(rows, rowCount)
	for index := range rows {
		rows[index] = getFeatures(table, index)
	}
	return rows, nil
}

// EncodeProposals returns the response to the request with the given sequence.
func EncodeProposals(sequence uint64, rows []protocol.Proposal) *learnerv1.AdviseResponse {
	table := &learnerv1.AdviseResponse{Sequence: sequence}
	allocateColumns(len(rows), &table.Admit, &table.Assured)
	allocateColumns(len(rows), &table.FirstWorker, &table.SecondWorker, &table.ThirdWorker, &table.MedianUs, &table.P99Us)
	for index := range rows {
		row := &rows[index]
		table.Admit[index], table.Assured[index] = row.Admit, row.Class == protocol.Assured
		table.FirstWorker[index] = uint32(row.Workers[0])
		table.SecondWorker[index] = uint32(row.Workers[1])
		table.ThirdWorker[index] = uint32(row.Workers[2])
		table.MedianUs[index], table.P99Us[index] = encodeDuration(row.Median), encodeDuration(row.P99)
	}
	return table
}

// CheckProposals returns an error unless table has rowCount valid rows. Whether
// the proposed workers exist is for the scheduler to check.
func CheckProposals(table *learnerv1.AdviseResponse, rowCount int) error {
	err := checkColumns("response", rowCount, len(table.Admit), len(table.Assured), len(table.MedianUs), len(table.P99Us))
	if err != nil {
		return err
	}
	for _, column := range getWorkerColumns(table) {
		if len(column) != 0 && len(column) != rowCount {
			return fmt.Errorf("%w: a worker column has %d rows, expected 0 or %d", ErrMalformed, len(column), rowCount)
		}
	}
	for index, median := range table.MedianUs {
		if p99 := table.P99Us[index]; median > p99 {
			return fmt.Errorf("%w: row %d has median_us %d above p99_us %d", ErrMalformed, index, median, p99)
		}
	}
	return nil
}

// DecodeProposals fills rows from a table that passed CheckProposals(table, len(rows)).
func DecodeProposals(rows []protocol.Proposal, table *learnerv1.AdviseResponse) {
	for index := range rows {
		rows[index] = protocol.Proposal{
			Present: true, Admit: table.Admit[index], Class: decodeClass(table.Assured[index]),
			Median: decodeDuration(table.MedianUs[index]), P99: decodeDuration(table.P99Us[index]),
		}
	}
	for rank, column := range getWorkerColumns(table) {
		for index, worker := range column {
			rows[index].Workers[rank] = protocol.WorkerID(worker)
		}
	}
}

func getWorkerColumns(table *learnerv1.AdviseResponse) [protocol.MaxProposedWorkers][]uint32 {
	return [...][]uint32{table.FirstWorker, table.SecondWorker, table.ThirdWorker}
}

func newFeatures(rowCount int) *learnerv1.Features {
	table := &learnerv1.Features{Stream: make([]bool, rowCount)}
	allocateColumns(
		rowCount,
		&table.Tenant,
		&table.Model,
		&table.BodyBytes,
		&table.PromptTokens,
		&table.MaxTokens,
		&table.DeadlineUs,
		&table.FloorRps,
	)
	return table
}

func setFeatures(table *learnerv1.Features, index int, row *protocol.Features) {
	table.Tenant[index], table.Model[index] = uint32(row.Tenant), uint32(row.Model)
	table.BodyBytes[index] = row.Size.BodyBytes
	table.PromptTokens[index] = row.Size.PromptTokens
	table.MaxTokens[index] = row.Size.MaxTokens
	table.Stream[index] = row.Stream
	table.DeadlineUs[index] = encodeDuration(row.Deadline)
	table.FloorRps[index] = row.FloorRPS
}

func getFeatures(table *learnerv1.Features, index int) protocol.Features {
	return protocol.Features{
		Tenant: protocol.TenantID(table.Tenant[index]),
		Model:  protocol.ModelID(table.Model[index]),
		Size: protocol.RequestSize{
			BodyBytes:    table.BodyBytes[index],
			PromptTokens: table.PromptTokens[index],
			MaxTokens:    table.MaxTokens[index],
		},
		Stream:   table.Stream[index],
		Deadline: decodeDuration(table.DeadlineUs[index]),
		FloorRPS: table.FloorRps[index],
	}
}

func checkFeatures(table *learnerv1.Features, rowCount int) error {
	return checkColumns(
		"features",
		rowCount,
		len(table.GetTenant()),
		len(table.GetModel()),
		len(table.GetBodyBytes()),
		len(
			table.GetPromptTokens(),
		),
		len(table.GetMaxTokens()),
		len(table.GetStream()),
		len(table.GetDeadlineUs()),
		len(table.GetFloorRps()),
	)
}

func checkColumns(tableName string, rowCount int, lengths ...int) error {
	for _, length := range lengths {
		if length != rowCount {
			return fmt.Errorf("%w: a column of %s has %d rows, expected %d", ErrMalformed, tableName, length, rowCount)
		}
	}
	return nil
}

// allocateColumns gives each column rowCount elements of a single allocation.
func allocateColumns[T any](rowCount int, columns ...*[]T) {
	memory := make([]T, rowCount*len(columns))
	for _, column := range columns {
		*column, memory = memory[:rowCount:rowCount], memory[rowCount:]
	}
}

func resize[T any](rows []T, rowCount int) []T { return slices.Grow(rows[:0], rowCount)[:rowCount] }

func encodeDuration(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

func decodeDuration(microseconds uint32) time.Duration {
	return time.Duration(microseconds) * time.Microsecond
}

func decodeClass(assured bool) protocol.Class {
	if assured {
		return protocol.Assured
	}
	return protocol.BestEffort
}
