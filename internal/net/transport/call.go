package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// The stream labels of Calls.
const (
	// LabelRestoreReport is a gateway's catalog.RestoreReport, which a guard may forward to the control leader.
	LabelRestoreReport uint32 = math.MaxUint32 - iota
	// LabelTokenRecovery is the catalog.SecretHash of a new admin token, sent with a guard's certificate.
	LabelTokenRecovery
	// LabelShardResumption is a shard leader's catalog.ShardResumption.
	LabelShardResumption
	// LabelIntroduction is the address of a guard, for a member that joined before it.
	LabelIntroduction
	// LabelRelayedStream is a routing.RelayedFrame and the label of the stream that follows them.
	LabelRelayedStream
	// LabelShardPlans is a shard leader's control.ShardPlans.
	LabelShardPlans
	// LabelForwardedTokenRecovery is a LabelTokenRecovery call and its sender's name, for the control leader.
	LabelForwardedTokenRecovery
)

const (
	callTimeout    = 5 * time.Second
	callRetryDelay = 100 * time.Millisecond
)

// CallAny repeats a Call at every address until one peer has handled it.
// If ctx ends first, it returns each address's last error.
func (e *Endpoint) CallAny(
	ctx context.Context,
	addresses []string,
	role pki.Role,
	label uint32,
	message codec.Codable,
) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	errs := make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			for {
				callContext, cancel := context.WithTimeout(ctx, callTimeout)
				err := e.Call(callContext, address, role, label, message)
				cancel()
				if err == nil {
					errs[index] = nil
					stop()
					return
				}
				if errs[index] == nil || ctx.Err() == nil {
					errs[index] = fmt.Errorf("%s: %w", address, err)
				}
				if !wait.Sleep(ctx, callRetryDelay) {
					return
				}
			}
		})
	}
	calls.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	return errors.Join(errs...)
}

// Call sends one message on a stream of its own, and returns nil once the peer's ServeCall has handled it.
func (e *Endpoint) Call(ctx context.Context, address string, role pki.Role, label uint32, message codec.Codable) error {
	stream, err := e.DialCall(ctx, address, role, label, message)
	if err == nil {
		_ = stream.Close() // The peer has confirmed the message.
	}
	return err
}

// DialCall is Call, but returns the open stream.
func (e *Endpoint) DialCall(
	ctx context.Context,
	address string,
	role pki.Role,
	label uint32,
	message codec.Codable,
) (net.Conn, error) {
	stream, err := e.DialStream(ctx, address, role, label)
	if err != nil {
		return nil, err
	}
	if err := e.SendCall(ctx, stream, message); err != nil {
		_ = stream.Close()
		return nil, err
	}
	return stream, nil
}

// SendCall is Call on an open stream.
func (e *Endpoint) SendCall(ctx context.Context, stream net.Conn, message codec.Codable) error {
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	payload := codec.AppendVersion(nil, e.GetVersions().Get(), codec.Message{Value: message})
	_, err := stream.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), payload...))
	if err == nil {
		_, err = io.ReadFull(stream, make([]byte, 1))
	}
	return err
}

// ServeCall decodes the message of a Call, and confirms it if handle returns nil.
func ServeCall(ctx context.Context, stream net.Conn, message codec.Codable, handle func() error) error {
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	var length uint32
	if err := binary.Read(stream, binary.LittleEndian, &length); err != nil {
		return err
	}
	if length > MaxFrameBytes {
		return fmt.Errorf("message of %d bytes exceeds the limit of %d", length, MaxFrameBytes)
	}
	payload, err := io.ReadAll(io.LimitReader(stream, int64(length)))
	if err == nil {
		err = codec.Decode(payload, codec.Message{Value: message})
	}
	if err == nil {
		err = handle()
	}
	if err == nil {
		_, err = stream.Write([]byte{1})
	}
	return err
}
