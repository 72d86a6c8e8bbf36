package generator

import (
	"bytes"
	"errors"
	"strconv"
	"strings"
	"unsafe"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	maxHeadBytes = 64 << 10
	maxBodyBytes = 64 << 20
)

var (
	errMalformedResponse = errors.New("malformed HTTP response")
	lineEnd              = []byte("\r\n")
)

type parserState uint8

const (
	stateHead parserState = iota
	stateData
	stateChunkEnd
	stateChunkSize
	stateTrailer
	stateDone
)

// response is an incremental HTTP/1.1 response parser that keeps only the headers of the tenant API.
// The standard parsers block on a reader, which would need a goroutine for each connection.
type response struct {
	status       uint16
	flags        history.Flags
	decision     uint64
	window       uint32
	retryAfterMs int64
	body         []byte
	// requestID is the X-Request-Id header. Only a keyless request needs it parsed.
	requestID []byte

	state                      parserState
	chunked, closing, isEvents bool
	// remaining counts the bytes left in the body or the current chunk.
	remaining int
	// scannedBytes is the length of the whole frames of an event stream's body that consumeFrames has seen.
	scannedBytes int
	// endsWithToken says that the last of them has a token, and hasSkippedToken that appendBody has omitted one since.
	endsWithToken, hasSkippedToken bool
	// lastTokenTick is the generator's tickTime at the last token.
	lastTokenTick int64
	// unparsed holds the start of an incomplete head or line.
	unparsed []byte
}

// reset prepares for the next response and keeps buffers of ordinary size.
func (r *response) reset() {
	if cap(r.body) > maxHeadBytes {
		r.body = nil
	}
	*r = response{body: r.body[:0], requestID: r.requestID[:0], unparsed: r.unparsed[:0]}
}

// feed consumes received bytes. Bytes after the end of the response are an error, since requests are not pipelined.
func (r *response) feed(data []byte) error {
	if len(r.unparsed) > 0 {
		r.unparsed = append(r.unparsed, data...)
		data = r.unparsed
	}
	for len(data) > 0 {
		if r.state == stateData {
			count := min(len(data), r.remaining)
			r.appendBody(data[:count])
			data = data[count:]
			r.remaining -= count
			if r.remaining == 0 && r.chunked {
				r.state = stateChunkEnd
			} else if r.remaining == 0 {
				r.state = stateDone
			}
			continue
		}
		separator := lineEnd
		if r.state == stateHead {
			separator = []byte("\r\n\r\n")
		}
		line, rest, complete := bytes.Cut(data, separator)
		if r.state == stateDone || len(line) > maxHeadBytes {
			return errMalformedResponse
		}
		if !complete {
			break
		}
		if err := r.parseLine(line); err != nil {
			return err
		}
		data = rest
	}
	r.unparsed = append(r.unparsed[:0], data...)
	return nil
}

func (r *response) parseLine(line []byte) error {
	switch r.state {
	case stateHead:
		return r.parseHead(line)
	case stateChunkEnd:
		r.state = stateChunkSize
		if len(line) > 0 {
			return errMalformedResponse
		}
	case stateChunkSize:
		digits, _, _ := bytes.Cut(line, []byte(";"))
		size, err := strconv.ParseUint(viewString(digits), 16, 31)
		if err != nil || len(r.body)+int(size) > maxBodyBytes {
			return errMalformedResponse
		}
		r.remaining, r.state = int(size), stateData
		if size == 0 {
			r.state = stateTrailer
		}
	case stateTrailer:
		if len(line) == 0 {
			r.state = stateDone
		}
	}
	return nil
}

func (r *response) parseHead(head []byte) error {
	if len(head) < len("HTTP/1.1 200") || !bytes.HasPrefix(head, []byte("HTTP/1.1 ")) {
		return errMalformedResponse
	}
	status, err := strconv.ParseUint(viewString(head[9:12]), 10, 16)
	if err != nil {
		return errMalformedResponse
	}
	r.status, r.remaining = uint16(status), -1
	var lowercase [32]byte
	for line := range bytes.Lines(head) {
		length := 0
		for ; length < min(len(line), len(lowercase)) && line[length] != ':'; length++ {
			lowercase[length] = line[length] | 0x20
		}
		if length == len(line) || line[length] != ':' {
			continue
		}
		if err := r.parseHeader(lowercase[:length], strings.TrimSpace(viewString(line[length+1:]))); err != nil {
			return errMalformedResponse
		}
	}
	switch {
	case r.chunked:
		r.state = stateChunkSize
	case r.remaining > 0:
		r.state = stateData
	case r.remaining == 0 || r.status == 204:
		r.state = stateDone
	default:
		// A body that ends with its connection cannot be told from a truncated one.
		return errMalformedResponse
	}
	return nil
}

func (r *response) parseHeader(lowercaseName []byte, value string) (err error) {
	var number uint64
	setFlag := func(flag history.Flags, enabled bool) {
		if enabled {
			r.flags |= flag
		}
	}
	switch string(lowercaseName) {
	case "content-length":
		number, err = strconv.ParseUint(value, 10, 26)
		r.remaining = int(number)
	case "transfer-encoding":
		r.chunked = value == "chunked"
	case "connection":
		r.closing = value == "close"
	case "content-type":
		r.isEvents = strings.HasPrefix(value, "text/event-stream")
	case "x-request-id":
		r.requestID = append(r.requestID[:0], value...)
	case "floorguard-ticket":
		r.decision, r.flags = history.HashID(value), r.flags|history.FlagTicket
	case "floorguard-refusal":
		r.decision, r.flags = history.HashID(value), r.flags|history.FlagRefusal
	case "floorguard-class":
		setFlag(history.FlagAssured, value == "assured")
	case "idempotent-replayed":
		setFlag(history.FlagReplayed, value == "true")
	case "x-should-retry":
		setFlag(history.FlagShouldRetry, value == "true")
	case "floorguard-window":
		number, err = strconv.ParseUint(value, 10, 32)
		r.window = uint32(number)
	case "retry-after-ms":
		number, err = strconv.ParseUint(value, 10, 32)
		r.retryAfterMs = int64(number)
	}
	return err
}

// viewString returns a string that shares the bytes' memory, and must not outlive their next change.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
