package backend

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A unary job shows its progress only if it runs as a stream. The agent sends the same requests in both forms,
// and rebuilds tenants' responses only on the endpoints where that changes neither a response nor an error.

const (
	comparedTokens = 4
	// comparisonCount allows one difference, because the first request of a prompt has no cached tokens in its usage.
	comparisonCount    = 2
	invalidTemperature = -1
)

// fieldDefaults has the empty members that a server writes only into unary responses. Each value is nil,
// an empty list, or the fieldDefaults of an object or of each object in a list.
type fieldDefaults map[string]any

// addTo adds the members that object lacks. Its values have the types of a unaryAssembler's.
func (d fieldDefaults) addTo(object map[string]any) {
	for name, value := range d {
		nested, isNested := value.(fieldDefaults)
		if !isNested {
			if _, found := object[name]; !found {
				object[name] = value
			}
			continue
		}
		switch child := object[name].(type) {
		case map[string]any:
			nested.addTo(child)
		case []map[string]any:
			for _, element := range child {
				nested.addTo(element)
			}
		case json.RawMessage:
			if parsed, isObject := parseObject(child); isObject {
				members := map[string]any{}
				for _, member := range parsed {
					members[member.name] = json.RawMessage(member.value)
				}
				nested.addTo(members)
				object[name] = members
			}
		}
	}
}

// findDefaults returns the empty members of a decoded unary response that rebuilt lacks.
func findDefaults(unary, rebuilt any) fieldDefaults {
	defaults := fieldDefaults{}
	rebuiltObject := getFirstObject(rebuilt)
	for name, value := range getFirstObject(unary) {
		rebuiltValue, found := rebuiltObject[name]
		if list, isList := value.([]any); !found && (value == nil || isList && len(list) == 0) {
			defaults[name] = value
		} else if nested := findDefaults(value, rebuiltValue); len(nested) > 0 {
			defaults[name] = nested
		}
	}
	return defaults
}

// getFirstObject returns a decoded object, the first element of a list of objects, or nil.
func getFirstObject(value any) map[string]any {
	if list, _ := value.([]any); len(list) > 0 {
		value = list[0]
	}
	object, _ := value.(map[string]any)
	return object
}

func (b *Backend) learnUnaryDefaults(ctx context.Context, p *profile) {
	p.unaryDefaults = map[protocol.Endpoint]fieldDefaults{}
	for candidate := *p; candidate.endpoint < protocol.EndpointEmbeddings; candidate.endpoint++ {
		var defaults fieldDefaults
		for count := 0; count < comparisonCount && defaults == nil; count++ {
			defaults = b.compareResponses(ctx, &candidate)
		}
		if defaults != nil && b.hasEqualErrors(ctx, &candidate) {
			p.unaryDefaults[candidate.endpoint] = defaults
		}
	}
}

// compareResponses returns the defaults with which a rebuilt response equals the unary one, or nil if there are none.
func (b *Backend) compareResponses(ctx context.Context, p *profile) fieldDefaults {
	unary := decodeComparable(b.sendProbe(ctx, b.buildProbe(p, comparedTokens, probeFields{"temperature": 0})))
	if unary == nil {
		return nil
	}
	assembler, err := b.assembleProbe(ctx, p, 0)
	if err != nil {
		return nil
	}
	defaults := findDefaults(unary, decodeComparable(assembler.encodeResponse(nil)))
	if !reflect.DeepEqual(unary, decodeComparable(assembler.encodeResponse(defaults))) {
		return nil
	}
	return defaults
}

// decodeComparable returns a response in which the members that differ between any two requests
// are replaced by their types, or nil after an error.
func decodeComparable(body []byte, err error) (response map[string]any) {
	if err != nil || json.Unmarshal(body, &response) != nil {
		return nil
	}
	for _, name := range []string{"id", "created", "timings"} {
		if value, found := response[name]; found {
			response[name] = reflect.TypeOf(value)
		}
	}
	return response
}

// hasEqualErrors reports whether a tenant would get the same answer to an invalid request in both forms.
func (b *Backend) hasEqualErrors(ctx context.Context, p *profile) bool {
	_, unaryError := b.sendProbe(ctx, b.buildProbe(p, comparedTokens, probeFields{"temperature": invalidTemperature}))
	_, streamError := b.assembleProbe(ctx, p, invalidTemperature)
	if unaryError == nil || streamError == nil {
		return unaryError == nil && streamError == nil
	}
	return reflect.DeepEqual(b.describeFailure(toServerError(unaryError)), b.describeFailure(toServerError(streamError)))
}

func toServerError(err error) error {
	if failure, isFailure := errors.AsType[*failedProbe](err); isFailure {
		return &serverError{status: failure.status, body: failure.body}
	}
	return err
}

// assembleProbe runs a probe as a stream, and returns an assembler that has all its events.
func (b *Backend) assembleProbe(ctx context.Context, p *profile, temperature int) (*unaryAssembler, error) {
	stream, err := b.sendProbe(ctx, b.buildProbe(p, comparedTokens, probeFields{
		"temperature": temperature, "stream": true, "stream_options": probeFields{"include_usage": true},
	}))
	if err != nil {
		return nil, err
	}
	assembler := newUnaryAssembler(p.endpoint, maxReplyBytes)
	scanner := eventScanner{maxEventBytes: maxReplyBytes, handler: eventFunc(func(data []byte) error {
		assembler.addEvent(data)
		_, err := parseDocument(data)
		return err
	})}
	if err := scanner.scanInput(stream); err != nil {
		return nil, err
	}
	return assembler, scanner.scanEnd()
}
