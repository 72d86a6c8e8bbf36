package cli

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// No error of this file quotes a field, because one may be a secret instead of its hash.

var keyColumns = []string{"tenant", "sha256", "label", "expires"}

// expiryLayouts are RFC 3339 and the forms of SQL databases, after the T has become a space. A time without a zone is
// in UTC, as in every flag.
var expiryLayouts = []string{
	time.DateTime + "Z07:00", time.DateTime + "Z0700", time.DateTime + "Z07", time.DateTime + " Z07:00",
	time.DateTime + " Z0700", time.DateTime + " UTC", time.DateTime, "2006-01-02 15:04", time.DateOnly,
}

// newKeyReader takes the first comma, semicolon or tab as the separator. No column's name has one.
func newKeyReader(input io.Reader) *csv.Reader {
	buffered := bufio.NewReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	start, _ := buffered.Peek(buffered.Size()) // The next read returns the error.
	reader := csv.NewReader(buffered)
	if index := bytes.IndexAny(start, ",;\t"); index >= 0 {
		reader.Comma = rune(start[index])
	}
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, reader.Comma != '\t'
	return reader
}

// readKeyRow returns the next row that has a value, without the spaces around its fields.
func readKeyRow(reader *csv.Reader) (row []string, line int, err error) {
	for !slices.ContainsFunc(row, func(value string) bool { return value != "" }) {
		if row, err = reader.Read(); err != nil {
			return nil, 1, err
		}
		for index := range row {
			row[index] = strings.TrimSpace(row[index])
		}
	}
	line, _ = reader.FieldPos(0)
	return row, line, nil
}

// readKeyHeader returns the names of the columns in lower case. A column without values needs no name.
func readKeyHeader(reader *csv.Reader) ([]string, error) {
	header, line, err := readKeyRow(reader)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	refuse := func(reason string, arguments ...any) error {
		return fmt.Errorf("line %d: expected the columns tenant and sha256, and optionally label and expires, but %s",
			line, fmt.Sprintf(reason, arguments...))
	}
	for index := range header {
		switch header[index] = strings.ToLower(header[index]); {
		case header[index] == "":
		case strings.Contains(header[index], "\r"):
			return nil, refuse("the lines end with a carriage return alone; save the file as CSV UTF-8")
		case !slices.Contains(keyColumns, header[index]):
			return nil, refuse("column %d is none of them; the file must start with that header row", index+1)
		case slices.Contains(header[:index], header[index]):
			return nil, refuse("%s is repeated", header[index])
		}
	}
	for _, name := range keyColumns[:2] {
		if !slices.Contains(header, name) {
			return nil, refuse("%s is missing", name)
		}
	}
	return header, nil
}

// readKeyHashes validates every row.
func readKeyHashes(input io.Reader) (hashes []admin.KeyHash, err error) {
	reader := newKeyReader(input)
	header, err := readKeyHeader(reader)
	if err != nil {
		return nil, err
	}
	linesByHash := map[string]int{}
	for {
		row, line, err := readKeyRow(reader)
		if errors.Is(err, io.EOF) {
			return hashes, nil
		} else if err != nil {
			return nil, err
		}
		hash, err := parseKeyHash(header, row)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", line, err)
		case linesByHash[hash.SHA256] != 0:
			return nil, fmt.Errorf("line %d: sha256 is that of line %d", line, linesByHash[hash.SHA256])
		case len(hashes) == maxKeysPerCommand:
			return nil, fmt.Errorf("over %d keys; split the file", maxKeysPerCommand)
		}
		hashes, linesByHash[hash.SHA256] = append(hashes, hash), line
	}
}

func parseKeyHash(header, row []string) (hash admin.KeyHash, err error) {
	if len(row) < len(header) && slices.ContainsFunc(header[len(row):], func(name string) bool { return name != "" }) {
		return hash, fmt.Errorf("wrong number of fields: expected %d, got %d", len(header), len(row))
	}
	for index, value := range row {
		switch {
		case value == "":
		case index >= len(header) || header[index] == "":
			return hash, fmt.Errorf("column %d has a value, but no name", index+1)
		case header[index] == "tenant":
			hash.Tenant = value
		case header[index] == "sha256":
			hash.SHA256 = strings.ToLower(value)
		case header[index] == "label":
			hash.Label = value
		default:
			if hash.Expires, err = parseExpiry(value); err != nil {
				return hash, err
			}
		}
	}
	_, err = hash.Parse()
	return hash, err
}

func parseExpiry(text string) (time.Time, error) {
	if len(text) > len(time.DateOnly) && text[len(time.DateOnly)] == 'T' {
		text = strings.Replace(text, "T", " ", 1)
	}
	for _, layout := range expiryLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return protocol.ClampTime(parsed), nil
		}
	}
	return time.Time{}, errors.New("expires must be empty, or a time with the year first, such as 2027-02-01T00:00:00Z")
}
