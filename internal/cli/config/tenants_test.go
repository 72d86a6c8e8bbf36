package config_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
)

const sampleTenants = `# Tenants, révisé
settings: {queue_timeout: 5s}
tenants:
  - name: Société 株式会社 # assured
    contracts:
      - &standard {model: sim, floor_rps: 200, deadline_ms: 300}
      - {<<: *standard, model: large, burst: 20}

  - name: hobby
    weight: 2
`

func decodeTenants(text string) (*config.TenantsFile, error) {
	return config.DecodeTenants("tenants.yaml", strings.NewReader(text))
}

func TestEquivalentEncodingsDecodeEqually(t *testing.T) {
	expected := &config.TenantsFile{Settings: config.Settings{QueueTimeout: 5 * time.Second}, Tenants: []config.Tenant{
		{Name: "Société 株式会社", Contracts: []config.Contract{
			{Model: "sim", FloorRPS: 200, DeadlineMS: 300}, {Model: "large", FloorRPS: 200, DeadlineMS: 300, Burst: 20}}},
		{Name: "hobby", Weight: 2},
	}}
	for name, text := range map[string]string{
		"plain":            sampleTenants,
		"BOM and CRLF":     "\uFEFF" + strings.ReplaceAll(sampleTenants, "\n", "\r\n"),
		"no final newline": strings.TrimSpace(sampleTenants),
		"document markers": "---\n" + sampleTenants + "---\n",
	} {
		actual, err := decodeTenants(text)
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestErrorsNameTheLineAndCause(t *testing.T) {
	const contract = "tenants:\n  - name: a\n    contracts:\n      - model: sim\n        deadline_ms: 300\n        "
	for text, expected := range map[string]string{
		contract + "flor_rps: 1":                    `line 6: unknown field "flor_rps": expected one of model, floor_rps,`,
		contract + "floor_rps: -5":                  `line 6: floor_rps must be a non-negative integer`,
		contract + "floor_rps: 1.5":                 `line 6: floor_rps must be a non-negative integer`,
		contract + "floor_rps: 5,000":               `got "5,000"`,
		contract + "floor_rps: 4294967296":          `line 6: floor_rps must be`,
		contract + "floor_rps: 0200":                `line 6: floor_rps has a leading zero`,
		contract + "burst: 1":                       `line 4: tenant "a": floor_rps is required`,
		contract + "floor_rps: 1\n        burst: 2": `line 7: tenant "a": burst 2 exceeds floor_rps 1`,
		contract + "model: other":                   `line 6: mapping key "model" already defined at line 4`,

		contract + "floor_rps: 1\n        floor_tokens_per_second: 1":                         `line 7: tenant "a": a contract has either`,
		contract + "floor_tokens_per_second: 2\n        burst: 1":                             `line 7: tenant "a": burst 1 is below`,
		contract + "floor_rps: 1\n        max_concurrency: 0":                                 `line 7: max_concurrency must be positive`,
		contract + "floor_rps: 1\n        overflow: queue":                                    `line 7: tenant "a": overflow must be spill or reject`,
		contract + "floor_rps: 1\n        starts_at: soon":                                    `line 7: `,
		contract + "floor_rps: 1\n        starts_at: 2027-02-01T00:00:00.5Z":                  `starts_at must be a whole second`,
		contract + "floor_rps: 1\n        starts_at: 2027-02-01\n        ends_at: 2027-02-01": `line 8: tenant "a": ends_at`,

		contract + "floor_rps: 1\n      - model: sim": `line 7: tenant "a" has a second contract`,

		"tenants:\n- name: a\n- name: b\n- name: a": `line 4: duplicate tenant "a", first defined on line 2`,
		"tenants:\n- name: a\n  weight: 0":          `line 3: weight must be positive`,
		"tenants:\n- weight: 1":                     `line 2: tenant name must have 1 to 255 bytes`,
		"tenants:\n- name: \"a\\nb\"":               `line 2: tenant name must be UTF-8 without control characters`,
		"tenants:\n-\n- name: a":                    `line 2: tenants has an empty element`,
		"tenants:\n- acme":                          `line 2: each element of tenants must be a mapping`,
		"tenants:\n\t- name: a":                     `line 2 is indented with a tab`,
		"tenants:\n- name:\u00a0a\n  weight: 1":     `line 2 has a non-breaking space`,
		"settings:\n  queue_timeout:\u00a05s":       `line 2 has a non-breaking space`,
		"tenants: []\n---\ntenants: []":             `line 3: expected one YAML document`,
		"settings:\n  queue_timeout: 5":             `line 2: queue_timeout must be a duration`,
		"# nothing":                                 `expected a "tenants" list`,
	} {
		for _, newline := range []string{"\n", "\r\n"} {
			_, err := decodeTenants(strings.ReplaceAll(text, "\n", newline))
			require.ErrorContains(t, err, expected, text)
			require.ErrorContains(t, err, "tenants.yaml: ", text)
		}
	}
}

func TestDecodeRefusesExcessiveInput(t *testing.T) {
	_, err := decodeTenants(strings.Repeat("#", config.MaxFileBytes+1))
	require.ErrorContains(t, err, "exceeds the limit")
	_, err = decodeTenants("tenants: " + strings.Repeat("[", 100_000))
	require.ErrorContains(t, err, "max depth")

	aliasExpansion := "tenants:\n- &t0 {name: a}\n"
	for level := range 40 {
		aliasExpansion += fmt.Sprintf("- &t%d {<<: [*t%d, *t%[2]d]}\n", level+1, level)
	}
	_, err = decodeTenants(aliasExpansion)
	require.ErrorContains(t, err, "excessive aliasing")
}

func FuzzDecodeTenants(f *testing.F) {
	f.Add(sampleTenants)
	f.Add("tenants: &a [{<<: *a}]")
	f.Fuzz(func(t *testing.T, text string) {
		file, err := decodeTenants(text)
		if err != nil {
			require.ErrorContains(t, err, "tenants.yaml: ")
			return
		}
		for _, tenant := range file.Tenants {
			require.NoError(t, config.CheckName(tenant.Name))
			for _, contract := range tenant.Contracts {
				require.Positive(t, contract.FloorRPS)
			}
		}
	})
}
