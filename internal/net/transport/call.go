package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// LabelRestoreReport is the stream label of a gateway's Call with a catalog.RestoreReport.
const LabelRestoreReport uint32 = math.MaxUint32

// Call sends one message on a stream of its own, and returns nil once the peer's ServeCall has handled it.
func (e *Endpoint) Call(ctx context.Context, address string, role pki.Role, label uint32, message codec.Codable) error {
	stream, err := e.DialStream(ctx, address, role, label)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	payload := codec.Append(nil, message)
	if _, err := stream.Write(
		append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), payload...),
	); err != nil {
		return err
	}
	_, err = io.ReadFull(stream, make([]byte, 1))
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
		err = codec.Decode(payload, message)
	}
	if err == nil {
		err = handle()
	}
	if err == nil {
		_, err = stream.Write([]byte{1})
	}
	return err
}
