package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestResponseWithTooManyPackedFieldsIsNotDecoded(t *testing.T) {
	const firstWorkerField = 4
	for rowCount, isAccepted := range map[int]bool{10: true, 1000: false} {
		client, learners := startCluster(t, 1, Config{})
		splitColumn := func(response *learnerv1.AdviseResponse) {
			var fields []byte
			for range response.FirstWorker {
				fields = protowire.AppendBytes(protowire.AppendTag(fields, firstWorkerField, protowire.BytesType), []byte{1})
			}
			response.FirstWorker = nil
			response.ProtoReflect().SetUnknown(fields)
		}
		learners[0].corrupt.Store(&splitColumn)
		features, proposals := make([]protocol.Features, rowCount), make([]protocol.Proposal, rowCount)
		client.Propose(features, proposals)
		require.Eventually(t, func() bool {
			client.Propose(nil, nil)
			if isAccepted {
				return len(client.table.entries[0].answers) > 0
			}
			return client.ListLinkStates()[0].IsAvoided
		}, testTimeout, testPollInterval, "%d rows", rowCount)
	}
}
