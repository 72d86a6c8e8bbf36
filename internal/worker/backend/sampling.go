package backend

import (
	"cmp"
	"fmt"
	"math"

	"github.com/tidwall/gjson"
)

const (
	// maxSamplingValue keeps a logit finite in 32 bits after all penalties and a division by minTemperature.
	maxSamplingValue = 10_000
	// minTemperature is far below the temperature at which sampling becomes greedy.
	minTemperature = 1e-20
	// maxSequenceBreakers bounds dry_sequence_breakers. llama.cpp searches its vocabulary for each, and no slot
	// generates meanwhile.
	maxSequenceBreakers = 128
	// defaultDRYBase is llama.cpp's dry_base without --dry-base.
	defaultDRYBase = 1.75
	// minDRYMinP is a min_p that removes only tokens which are practically never sampled.
	minDRYMinP = 1e-30
)

// samplingRange has the values of a field for which a server never samples a token that its grammar has masked.
// Others turn a masked logit into NaN, or remove every allowed token, and the server then aborts.
type samplingRange struct {
	name             string
	minimum, maximum float64
	// enablingField, unless "", names the field without which the server ignores this one.
	enablingField string
}

var (
	commonSamplingRanges = []samplingRange{
		{"temperature", math.Inf(-1), maxSamplingValue, ""},
		{"frequency_penalty", -maxSamplingValue, maxSamplingValue, ""},
		{"presence_penalty", -maxSamplingValue, maxSamplingValue, ""},
	}
	// llamaCppSamplingRanges has the fields that Ollama ignores.
	llamaCppSamplingRanges = []samplingRange{
		{"repeat_penalty", 1.0 / maxSamplingValue, maxSamplingValue, ""},
		{"typical_p", 0, math.Inf(1), ""},
		{"dry_multiplier", 0, maxSamplingValue, ""},
		{"dry_base", math.Inf(-1), maxSamplingValue, ""},
		{"dry_allowed_length", 0, math.MaxInt32, "dry_multiplier"},
		{"xtc_threshold", 1e-30, math.Inf(1), "xtc_probability"},
		{"dynatemp_range", math.Inf(-1), maxSamplingValue, ""},
		{"dynatemp_exponent", 0, maxSamplingValue, "dynatemp_range"},
	}
)

func (o jsonObject) checkSamplingRanges(ranges []samplingRange) error {
	for _, field := range ranges {
		value := gjson.Parse(o.getField(field.name))
		isEnabled := field.enablingField == "" || gjson.Parse(o.getField(field.enablingField)).Float() != 0
		isNumeric := value.Type == gjson.Number || value.IsBool() // llama.cpp reads a boolean as 0 or 1.
		if isEnabled && isNumeric && (value.Float() < field.minimum || value.Float() > field.maximum) {
			return fmt.Errorf("with constrained output, the field %q must be from %g to %g",
				field.name, field.minimum, field.maximum)
		}
	}
	return nil
}

// prepareConstrainedSampling takes a request with a grammar for llama.cpp or Ollama.
func (o *jsonObject) prepareConstrainedSampling() error {
	// Clients that omit zero values send the smallest float instead, by which a logit cannot be divided.
	if temperature := gjson.Parse(o.getField("temperature")).Num; temperature > 0 && temperature < minTemperature {
		o.setField("temperature", "0")
	}
	return o.checkSamplingRanges(commonSamplingRanges)
}

// getSamplingValue returns the value that llama.cpp uses for a numeric field, or 0 if its default is unknown.
func (o jsonObject) getSamplingValue(p *profile, name string) float64 {
	if value := gjson.Parse(o.getField(name)); value.Type == gjson.Number || value.IsBool() {
		return value.Float()
	}
	return gjson.Get(p.samplingDefaults, name).Float()
}

// checkDRYPenalty keeps a token that the grammar forces distinct from the masked ones, whose logit is minus infinity.
// The penalty is dry_multiplier times a power of dry_base, and llama.cpp bounds only the power, by math.MaxFloat32.
func (o *jsonObject) checkDRYPenalty(p *profile) error {
	multiplier := o.getSamplingValue(p, "dry_multiplier")
	if multiplier == 0 {
		return nil
	}
	// A positive min_p removes the masked tokens before the division by the temperature can overflow.
	if o.getSamplingValue(p, "min_p") < minDRYMinP && (p.samplingDefaults != "" || o.getField("min_p") != "") {
		o.setField("min_p", fmt.Sprint(minDRYMinP))
	}
	base := float64(float32(o.getSamplingValue(p, "dry_base")))
	if base < 1 { // The server then uses its default.
		base = cmp.Or(gjson.Get(p.samplingDefaults, "dry_base").Float(), defaultDRYBase)
	}
	if base <= 1 {
		return nil
	}
	// The margins cover the server's rounding in 32 bits.
	const exponentMargin, penaltyMargin = 1.000001, 0.999
	maxExponent := math.Floor(exponentMargin * math.Log(math.MaxFloat32) / math.Log(base))
	if limit := penaltyMargin * math.MaxFloat32 / math.Pow(base, maxExponent); multiplier > limit {
		return &fieldError{"dry_multiplier", fmt.Sprintf(
			`is %g, expected at most %g with constrained output and a "dry_base" of %g`, multiplier, limit, base)}
	}
	return nil
}

func (o jsonObject) checkSequenceBreakers() error {
	if count := gjson.Get(o.getField("dry_sequence_breakers"), "#").Int(); count > maxSequenceBreakers {
		return fmt.Errorf(`the field "dry_sequence_breakers" has %d elements, expected at most %d`,
			count, maxSequenceBreakers)
	}
	return nil
}
