package httpclient

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/valyala/fasthttp"
)

// maxHeadBytes limits a response's status line and headers, and each line of a chunked body's framing.
const maxHeadBytes = 64 << 10

// These are fasthttp's content lengths for a body that has none.
const lengthChunked, lengthUntilClose = -1, -2

// Head is the part of a response's head that handlers need.
type Head struct {
	Status int
	// ContentLength is negative if it is unknown.
	ContentLength int
	RetryAfter    string
	// HasServerName says that a Server or Via header is present.
	HasServerName bool
}

type parserState uint8

const (
	stateHead parserState = iota
	stateBody
	stateBodyUntilClose
	stateChunkSize
	stateChunkData
	stateChunkEnd
	stateTrailer
	stateEnded
)

// responseParser parses one response from input that is split anywhere. Library parsers
// read from a blocking reader, so one is used only for the head, once that is whole.
type responseParser struct {
	state       parserState
	status      int
	isKeptAlive bool
	// remainingBytes is the rest of the body or of the chunk.
	remainingBytes int
	// pending is the start of the head or of a line.
	pending []byte
}

// parseInput passes the response's parts to handler, and returns the count of bytes after its end.
func (p *responseParser) parseInput(input []byte, handler Handler) (excessBytes int, err error) {
	for len(input) > 0 && p.state != stateEnded && err == nil {
		switch p.state {
		case stateHead:
			input, err = p.parseHead(input, handler)
		case stateBodyUntilClose:
			return 0, handler.HandleBody(input)
		case stateBody, stateChunkData:
			input, err = p.parseData(input, handler)
		default:
			input, err = p.parseLine(input)
		}
		if len(p.pending) > maxHeadBytes {
			err = fmt.Errorf("the response's head or a chunk's size exceeds %d bytes", maxHeadBytes)
		}
	}
	return len(input), err
}

// parseEnd takes the end of the input.
func (p *responseParser) parseEnd() error {
	if p.state == stateBodyUntilClose {
		return nil
	}
	return io.ErrUnexpectedEOF
}

// takeUntil returns the input up to and with delimiter, joined to pending.
// Without one, it keeps the input and returns nil.
func (p *responseParser) takeUntil(input []byte, delimiter string) (taken, rest []byte) {
	searchStart := max(len(p.pending)-len(delimiter), 0)
	isJoined := len(p.pending) > 0
	if isJoined {
		p.pending = append(p.pending, input...)
		input = p.pending
	}
	index := bytes.Index(input[searchStart:], []byte(delimiter))
	if index < 0 {
		if !isJoined {
			p.pending = bytes.Clone(input)
		}
		return nil, nil
	}
	p.pending = nil
	end := searchStart + index + len(delimiter)
	return input[:end], input[end:]
}

// headParser is the reusable state of fasthttp's parser.
type headParser struct {
	source   bytes.Reader
	buffered *bufio.Reader
	header   fasthttp.ResponseHeader
}

var headParsers = sync.Pool{New: func() any { return &headParser{buffered: bufio.NewReaderSize(nil, maxHeadBytes)} }}

func (p *responseParser) parseHead(input []byte, handler Handler) (rest []byte, err error) {
	text, rest := p.takeUntil(input, "\r\n\r\n")
	if text == nil {
		return nil, nil
	}
	parser := headParsers.Get().(*headParser)
	defer headParsers.Put(parser)
	parser.source.Reset(text)
	parser.buffered.Reset(&parser.source)
	header := &parser.header
	if header.Read(parser.buffered) != nil {
		// The parser's error quotes the input.
		return nil, errors.New("the response has no valid HTTP head")
	}
	head := Head{
		Status: header.StatusCode(), ContentLength: header.ContentLength(), RetryAfter: string(header.Peek("Retry-After")),
		HasServerName: len(header.Server()) > 0 || len(header.Peek("Via")) > 0,
	}
	switch {
	case head.Status < http.StatusOK:
		return rest, nil
	case head.Status == http.StatusNoContent, head.Status == http.StatusNotModified, head.ContentLength == 0:
		p.state = stateEnded
	case head.ContentLength == lengthChunked:
		p.state = stateChunkSize
	case head.ContentLength == lengthUntilClose:
		p.state = stateBodyUntilClose
	default:
		p.state = stateBody
		p.remainingBytes = head.ContentLength
	}
	p.status = head.Status
	p.isKeptAlive = !header.ConnectionClose()
	return rest, handler.HandleHead(head)
}

func (p *responseParser) parseData(input []byte, handler Handler) (rest []byte, err error) {
	count := min(len(input), p.remainingBytes)
	p.remainingBytes -= count
	if p.remainingBytes == 0 && p.state == stateBody {
		p.state = stateEnded
	} else if p.remainingBytes == 0 {
		p.state = stateChunkEnd
	}
	return input[count:], handler.HandleBody(input[:count])
}

func (p *responseParser) parseLine(input []byte) (rest []byte, err error) {
	line, rest := p.takeUntil(input, "\n")
	if line == nil {
		return nil, nil
	}
	line = bytes.TrimSpace(line)
	switch {
	case p.state == stateChunkSize:
		digits, _, _ := bytes.Cut(line, []byte{';'})
		size, err := strconv.ParseUint(string(digits), 16, strconv.IntSize-1)
		if err != nil {
			return nil, errors.New("the response has an invalid chunk size")
		}
		p.remainingBytes = int(size)
		p.state = stateChunkData
		if size == 0 {
			p.state = stateTrailer
		}
	case p.state == stateChunkEnd && len(line) > 0:
		return nil, errors.New("a chunk of the response is longer than its size")
	case p.state == stateChunkEnd:
		p.state = stateChunkSize
	case len(line) == 0:
		p.state = stateEnded
	}
	return rest, nil
}
