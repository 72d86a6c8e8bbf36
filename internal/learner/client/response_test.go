package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
)

func TestResponseWithTooManyPackedFieldsIsNotDecoded(t *testing.T) {
	const firstWorkerField = 4
	for rowCount, isAccepted := range map[int]bool{10: true, 1000: false} {
		client, learners := startCluster(t, 1, Config{Budget: testTimeout})
		splitColumn := func(response *learnerv1.AdviseResponse) {
			var fields []byte
			for range response.FirstWorker {
				fields = protowire.AppendBytes(protowire.AppendTag(fields, firstWorkerField, protowire.BytesType), []byte{1})
			}
			response.FirstWorker = nil
			response.ProtoReflect().SetUnknown(fields)
		}
		learners[0].corrupt.Store(&splitColumn)
		timeout := testTimeout
		if !isAccepted {
			timeout = time.Second // Propose waits for all of it.
		}
		require.Equal(t, isAccepted, proposeRows(client, rowCount, timeout)[0].Present, "%d rows", rowCount)
	}
}
