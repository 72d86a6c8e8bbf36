package protocol_test

import (
	"testing"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenFrames(t *testing.T) {
	golden.CheckFrames(t, ".", `^Frame[A-Z].*`, map[string]golden.Frame{
		"FramePing":            {Number: protocol.FramePing, New: golden.New[protocol.Ping]},
		"FramePong":            {Number: protocol.FramePong, New: golden.New[protocol.Pong]},
		"FrameSubscribe":       {Number: protocol.FrameSubscribe, New: golden.New[protocol.Subscribe]},
		"FrameUnsubscribe":     {Number: protocol.FrameUnsubscribe},
		"FrameCatalogSnapshot": {Number: protocol.FrameCatalogSnapshot, New: golden.New[catalog.Change]},
		"FrameCatalogChange":   {Number: protocol.FrameCatalogChange, New: golden.New[catalog.Change]},
		"FrameShardRequest":    {Number: protocol.FrameShardRequest, New: golden.New[protocol.ShardRequest]},
		"FrameShardReply":      {Number: protocol.FrameShardReply, New: golden.New[protocol.ShardReply]},
		"FrameHeartbeats":      {Number: protocol.FrameHeartbeats, New: golden.New[protocol.Heartbeats]},
		"FrameLeases":          {Number: protocol.FrameLeases, New: golden.New[protocol.Leases]},
		"FrameDispatch":        {Number: protocol.FrameDispatch, New: golden.New[protocol.Dispatch]},
		"FrameDetach":          {Number: protocol.FrameDetach, New: golden.New[protocol.Detach]},
		"FrameChunk":           {Number: protocol.FrameChunk, New: golden.New[protocol.Chunk]},
		"FrameResult":          {Number: protocol.FrameResult, New: golden.New[protocol.Result]},
		"FrameStop":            {Number: protocol.FrameStop, New: golden.New[protocol.Stop]},
		"FrameStopReply":       {Number: protocol.FrameStopReply, New: golden.New[protocol.StopReply]},
		"FrameShardReport":     {Number: protocol.FrameShardReport, New: golden.New[protocol.ShardReport]},
		"FrameRaft":            {Number: protocol.FrameRaft, New: golden.New[routing.RaftMessage]},
		"FrameRead":            {Number: protocol.FrameRead, New: golden.New[protocol.Read]},
		"FrameAcks":            {Number: protocol.FrameAcks, New: golden.New[protocol.Acks]},
		"FrameAckRequest":      {Number: protocol.FrameAckRequest, New: golden.New[protocol.AckRequest]},
		"FrameStorageFull":     {Number: protocol.FrameStorageFull, New: golden.New[protocol.StorageFull]},
		"FrameGuardList":       {Number: protocol.FrameGuardList, New: golden.New[protocol.GuardList]},
		"FrameBodyBlock":       {Number: protocol.FrameBodyBlock, New: golden.New[protocol.BodyBlock]},
		"FrameBodyAck":         {Number: protocol.FrameBodyAck},
		"FrameLinkOptions":     {Number: protocol.FrameLinkOptions, New: golden.New[protocol.LinkOptions]},
		"FrameGatewayRegistration": {
			Number: protocol.FrameGatewayRegistration,
			New:    golden.New[protocol.GatewayRegistration],
		},
		"FrameHeartbeatSummary": {Number: protocol.FrameHeartbeatSummary, New: golden.New[protocol.HeartbeatSummary]},
		"FrameSummaryAnswer":    {Number: protocol.FrameSummaryAnswer, New: golden.New[protocol.SummaryAnswer]},
		"FrameRelayed":          {Number: protocol.FrameRelayed, New: golden.New[routing.RelayedFrame]},
		"FrameRedirectRequest":  {Number: protocol.FrameRedirectRequest, New: golden.New[protocol.RedirectRequest]},
		"FrameRedirectReply":    {Number: protocol.FrameRedirectReply, New: golden.New[protocol.RedirectReply]},
	})
}
