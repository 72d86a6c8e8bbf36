package client

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	learnerv1 "github.com/floorguard/floorguard/api/learner/v1"
)

// receiveResponse decodes the next response in linear time. proto.Unmarshal copies a column for each of its packed
// fields, so their count is checked first.
func receiveResponse(stream adviseStream) (*learnerv1.AdviseResponse, error) {
	var raw emptypb.Empty // It keeps every field as an unknown one.
	if err := stream.RecvMsg(&raw); err != nil {
		return nil, err
	}
	encoded := raw.ProtoReflect().GetUnknown()
	packedCount := 0
	for rest := encoded; len(rest) > 0; {
		_, fieldType, length := protowire.ConsumeField(rest)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		if rest = rest[length:]; fieldType == protowire.BytesType {
			packedCount++
		}
	}
	if packedCount > learnerv1.MaxPackedFields {
		return nil, fmt.Errorf("the response has %d packed fields, expected at most %d",
			packedCount, learnerv1.MaxPackedFields)
	}
	response := new(learnerv1.AdviseResponse)
	return response, proto.Unmarshal(encoded, response)
}
