package config

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// TenantsFile is the desired tenants and contracts. Its JSON form is the admin API's.
type TenantsFile struct {
	Settings Settings `yaml:"settings,omitempty" json:"settings,omitzero"`
	// Models is nil if the file has no such list.
	Models []Model `yaml:"models,omitempty" json:"models,omitzero"`
	// Tenants is nil if the file has no such list, and empty if the list is.
	Tenants []Tenant `yaml:"tenants" json:"tenants"`
}

// Settings are the cluster-wide settings. A zero field keeps the cluster's current value.
type Settings struct {
	RequestTimeout     time.Duration `yaml:"request_timeout,omitempty" json:"request_timeout_ns,omitempty"`
	QueueTimeout       time.Duration `yaml:"queue_timeout,omitempty" json:"queue_timeout_ns,omitempty"`
	RequestIDRetention time.Duration `yaml:"request_id_retention,omitempty" json:"request_id_retention_ns,omitempty"`
	// ResultStore is a URL, or catalog.LocalResultStore.
	ResultStore string `yaml:"result_store,omitempty" json:"result_store,omitempty"`
	// Survive is the name of a catalog.Survival.
	Survive string `yaml:"survive,omitempty" json:"survive,omitempty"`
}

// Tenant is one customer. Without contracts, all of its traffic is best-effort.
type Tenant struct {
	Name string `yaml:"name" json:"name"`
	// Weight is the tenant's relative share of best-effort capacity. Zero means 1.
	Weight                uint32     `yaml:"weight,omitempty" json:"weight,omitempty"`
	RequireIdempotencyKey bool       `yaml:"require_idempotency_key,omitempty" json:"require_idempotency_key,omitempty"`
	OpaqueIdempotencyKeys bool       `yaml:"opaque_idempotency_keys,omitempty" json:"opaque_idempotency_keys,omitempty"`
	Contracts             []Contract `yaml:"contracts,omitempty" json:"contracts,omitempty"`
	Limits                Limits     `yaml:"limits,omitempty" json:"limits,omitzero"`
	Suspended             bool       `yaml:"suspended,omitempty" json:"suspended,omitempty"`
}

// Limits bound a tenant's requests over all models. A zero field is no limit.
type Limits struct {
	RequestsPerSecond uint32 `yaml:"requests_per_second,omitempty" json:"requests_per_second,omitempty"`
	MaxConcurrency    uint32 `yaml:"max_concurrency,omitempty" json:"max_concurrency,omitempty"`
	TokensPerMinute   uint64 `yaml:"tokens_per_minute,omitempty" json:"tokens_per_minute,omitempty"`
}

// Contract is a tenant's floor for one model. A zero optional field means its default.
type Contract struct {
	Model    string `yaml:"model" json:"model"`
	FloorRPS uint32 `yaml:"floor_rps,omitempty" json:"floor_rps"`
	// FloorTokens replaces FloorRPS. Burst is then in weighted tokens too.
	FloorTokens      uint32 `yaml:"floor_tokens_per_second,omitempty" json:"floor_tokens_per_second,omitempty"`
	DeadlineMS       uint32 `yaml:"deadline_ms" json:"deadline_ms"`
	Burst            uint32 `yaml:"burst,omitempty" json:"burst,omitempty"`
	MaxRequestBytes  uint32 `yaml:"max_request_bytes,omitempty" json:"max_request_bytes,omitempty"`
	MaxRequestTokens uint32 `yaml:"max_request_tokens,omitempty" json:"max_request_tokens,omitempty"`
	// FloorBytesPerSecond is the rate of bodies for which gateways reserve memory.
	FloorBytesPerSecond uint32 `yaml:"floor_bytes_per_second,omitempty" json:"floor_bytes_per_second,omitempty"`
	MaxConcurrency      uint32 `yaml:"max_concurrency,omitempty" json:"max_concurrency,omitempty"`

	MinOutputRate uint32 `yaml:"min_output_tokens_per_second,omitempty" json:"min_output_tokens_per_second,omitempty"`
	// Overflow is OverflowSpill or OverflowReject.
	Overflow string    `yaml:"overflow,omitempty" json:"overflow,omitempty"`
	StartsAt time.Time `yaml:"starts_at,omitempty" json:"starts_at,omitzero"`
	EndsAt   time.Time `yaml:"ends_at,omitempty" json:"ends_at,omitzero"`
}

// The values of Contract.Overflow.
const (
	OverflowSpill  = catalog.OverflowSpill
	OverflowReject = catalog.OverflowReject
)

// CheckTerms returns the key of an invalid overflow, starts_at or ends_at, and the reason.
func (c *Contract) CheckTerms() (key string, err error) {
	isInvalid := func(bound time.Time) bool { return !bound.IsZero() && (bound.Unix() <= 0 || bound.Nanosecond() != 0) }
	switch {
	case c.Overflow != "" && c.Overflow != OverflowSpill && c.Overflow != OverflowReject:
		return "overflow", fmt.Errorf("overflow must be %s or %s, got %q", OverflowSpill, OverflowReject, c.Overflow)
	case isInvalid(c.StartsAt):
		return "starts_at", errors.New("starts_at must be a whole second after 1970")
	case isInvalid(c.EndsAt) || !c.EndsAt.IsZero() && !c.EndsAt.After(c.StartsAt):
		return "ends_at", errors.New("ends_at must be a whole second after 1970 and after starts_at")
	}
	return "", nil
}

// LoadTenants reads and validates the tenants file at path.
func LoadTenants(path string) (*TenantsFile, error) {
	var file TenantsFile
	document, err := Load(path, &file)
	if err != nil {
		return nil, err
	}
	return &file, file.validate(document)
}

// DecodeTenants reads and validates a tenants file. Errors start with name.
func DecodeTenants(name string, input io.Reader) (*TenantsFile, error) {
	var file TenantsFile
	document, err := Decode(name, input, &file)
	if err != nil {
		return nil, err
	}
	return &file, file.validate(document)
}

// CheckName returns an error unless name is printable UTF-8 of a valid length, without surrounding
// whitespace. It applies to tenants, models and labels.
func CheckName(name string) error {
	if name == "" || len(name) > protocol.MaxNameBytes {
		return fmt.Errorf("must have 1 to %d bytes, got %d", protocol.MaxNameBytes, len(name))
	}
	if !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || name != strings.TrimSpace(name) {
		return fmt.Errorf("must be UTF-8 without control characters or surrounding whitespace, got %q", name)
	}
	return nil
}

func (f *TenantsFile) validate(document *Document) error {
	if f.Tenants == nil && f.Models == nil && f.Settings == (Settings{}) {
		return document.Errorf(nil, `expected a "tenants" list; write "tenants: []" for none`)
	}
	if err := rejectExplicitZeros(document, []any{"settings"}, []optionalField{
		{"request_timeout", int64(f.Settings.RequestTimeout)},
		{"queue_timeout", int64(f.Settings.QueueTimeout)},
		{"request_id_retention", int64(f.Settings.RequestIDRetention)},
	}); err != nil {
		return err
	}
	if f.Settings.ResultStore != "" {
		if err := catalog.CheckResultStore(f.Settings.ResultStore); err != nil {
			return document.Errorf([]any{"settings", "result_store"}, "%w", err)
		}
	}
	if err := f.validateModels(document); err != nil {
		return err
	}
	if _, err := catalog.ParseSurvival(f.Settings.Survive); err != nil {
		return document.Errorf([]any{"settings", "survive"}, "%w", err)
	}
	firstIndexes := make(map[string]int, len(f.Tenants))
	for index, tenant := range f.Tenants {
		path := []any{"tenants", index}
		if err := CheckName(tenant.Name); err != nil {
			return document.Errorf(append(path, "name"), "tenant name %w", err)
		}
		if first, found := firstIndexes[tenant.Name]; found {
			return document.Errorf(append(path, "name"), "duplicate tenant %q, first defined on line %d",
				tenant.Name, document.findNode([]any{"tenants", first, "name"}).Line)
		}
		firstIndexes[tenant.Name] = index
		if err := rejectExplicitZeros(document, path, []optionalField{{"weight", int64(tenant.Weight)}}); err != nil {
			return err
		}
		if err := rejectExplicitZeros(document, append(path, "limits"), []optionalField{
			{"requests_per_second", int64(tenant.Limits.RequestsPerSecond)},
			{"max_concurrency", int64(tenant.Limits.MaxConcurrency)},
			{"tokens_per_minute", int64(tenant.Limits.TokensPerMinute)},
		}); err != nil {
			return err
		}
		if err := tenant.validateContracts(document, path); err != nil {
			return err
		}
	}
	return nil
}

func (t Tenant) validateContracts(document *Document, tenantPath []any) error {
	models := map[string]bool{}
	for index := range t.Contracts {
		contract := &t.Contracts[index]
		contract.StartsAt, contract.EndsAt = protocol.ClampTime(contract.StartsAt), protocol.ClampTime(contract.EndsAt)
		path := slices.Concat(tenantPath, []any{"contracts", index})
		if err := CheckName(contract.Model); err != nil {
			return document.Errorf(append(path, "model"), "tenant %q: model %w", t.Name, err)
		}
		switch {
		case models[contract.Model]:
			return document.Errorf(append(path, "model"), "tenant %q has a second contract for model %q", t.Name, contract.Model)
		case contract.FloorRPS == 0 && contract.FloorTokens == 0:
			return document.Errorf(append(path, "floor_rps"),
				"tenant %q: floor_rps is required and must be positive, unless floor_tokens_per_second is", t.Name)
		case contract.FloorRPS != 0 && contract.FloorTokens != 0:
			return document.Errorf(append(path, "floor_tokens_per_second"),
				"tenant %q: a contract has either floor_rps or floor_tokens_per_second", t.Name)
		case contract.Burst != 0 && contract.Burst < contract.FloorTokens:
			return document.Errorf(append(path, "burst"),
				"tenant %q: burst %d is below floor_tokens_per_second %d", t.Name, contract.Burst, contract.FloorTokens)
		case contract.DeadlineMS == 0:
			return document.Errorf(
				append(path, "deadline_ms"),
				"tenant %q: deadline_ms is required and must be positive",
				t.Name,
			)
		case contract.FloorRPS != 0 && contract.Burst > contract.FloorRPS:
			return document.Errorf(
				append(path, "burst"),
				"tenant %q: burst %d exceeds floor_rps %d",
				t.Name,
				contract.Burst,
				contract.FloorRPS,
			)
		}
		if key, err := contract.CheckTerms(); err != nil {
			return document.Errorf(append(path, key), "tenant %q: %w", t.Name, err)
		}
		models[contract.Model] = true
		if err := rejectExplicitZeros(document, path, []optionalField{
			{"burst", int64(contract.Burst)},
			{"max_concurrency", int64(contract.MaxConcurrency)},
			{"min_output_tokens_per_second", int64(contract.MinOutputRate)},
			{"max_request_bytes", int64(contract.MaxRequestBytes)},
			{"max_request_tokens", int64(contract.MaxRequestTokens)},
			{"floor_bytes_per_second", int64(contract.FloorBytesPerSecond)},
		}); err != nil {
			return err
		}
	}
	return nil
}

type optionalField struct {
	key   string
	value int64
}

// rejectExplicitZeros returns an error if the mapping at path sets a field to zero or less, since a
// zero would silently select the default.
func rejectExplicitZeros(document *Document, path []any, fields []optionalField) error {
	for _, field := range fields {
		if node := findChild(document.findNode(path), field.key); node != nil && field.value <= 0 {
			return document.errorAt(node, "%s must be positive; omit it for the default", field.key)
		}
	}
	return nil
}
