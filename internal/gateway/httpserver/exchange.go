package httpserver

import (
	"time"

	"github.com/valyala/fasthttp"

	"github.com/floorguard/floorguard/internal/base/prefetch"
)

// Exchange is one request and its response: an HTTP/1.1 connection or an HTTP/2 stream.
// Conn documents the methods. Output is buffered until Flush, and no write blocks.
type Exchange interface {
	GetConn() *Conn
	Prefetch()

	// Only a Handler or BodyHandler may call these.
	GetHeader() *fasthttp.RequestHeader
	SetAccount(*Account)
	ReadBody(limit int, reserver Reserver) ([]byte, error)
	ThrottleParsing(byteCount int) bool
	PeekBody() []byte
	MeasureHeadAge() time.Duration
	MeasureInputAge() (age time.Duration, hasLeft bool)
	SetDisconnectListener(DisconnectListener)

	SetInFloor(isInFloor bool)
	GetUnsentBytes() int
	ConfirmClient() bool
	MayResetBeDelayed() bool
	MarkOutput()
	IsMarkedOutputLost() bool
	TrackWrite() *WriteTracker
	Flush()

	// A response is written whole, or in parts of a known total size, or as a stream.
	WriteResponse(status int, headers, body []byte)

	StartResponse(headers []byte, byteCount int64)
	WriteBody(data []byte)
	EndResponse(isComplete bool)

	StartStream(headers []byte)
	WriteChunk(data []byte)
	EndStream()
}

// GetConn returns the connection that carries the exchange.
func (c *Conn) GetConn() *Conn { return c }

// Prefetch starts to load the state that a response uses.
func (c *Conn) Prefetch() { prefetch.Value(c) }

// IsMultiplexed reports whether the connection carries many exchanges at once.
func (c *Conn) IsMultiplexed() bool { return c.http2.Load() != nil }
