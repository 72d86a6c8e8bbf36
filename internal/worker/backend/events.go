package backend

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
)

const dataPrefix = "data: "

// scanEvents reads server-sent events. It passes the data of each, without line breaks, to handleData,
// and calls handleComment for each comment. It returns nil only at [DONE].
func scanEvents(stream io.Reader, maxEventBytes int, handleData func([]byte) error, handleComment func()) error {
	scanner := bufio.NewScanner(stream)
	scanner.Buffer(nil, maxEventBytes)
	var data []byte
	isErrorEvent := false
	for scanner.Scan() {
		line := bytes.TrimPrefix(scanner.Bytes(), []byte("\uFEFF"))
		field, value, _ := bytes.Cut(line, []byte{':'})
		value = bytes.TrimSpace(value)
		switch {
		case len(line) == 0 && isErrorEvent:
			return parseEmbeddedError(data)
		case len(line) == 0 && len(data) > 0:
			if err := handleData(data); err != nil {
				return err
			}
			data = data[:0]
		case len(line) == 0:
		case len(field) == 0:
			handleComment()
		case string(field) == "error":
			return parseEmbeddedError(value)
		case string(field) == "event":
			isErrorEvent = string(value) == "error"
		case string(field) == "data" && string(value) == "[DONE]" && len(data) == 0 && !isErrorEvent:
			return nil
		case string(field) == "data":
			// In valid JSON a carriage return is only white space, but a client would end the line at it.
			for part := range bytes.SplitSeq(value, []byte{'\r'}) {
				data = append(data, part...)
			}
			if len(data) > maxEventBytes {
				return errOutputTooLarge
			}
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return errOutputTooLarge
	}
	return cmp.Or(scanner.Err(), errors.New("the stream ended without [DONE]"))
}
