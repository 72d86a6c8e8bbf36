package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const minimalScenario = `tenants:
  - name: café # a comment
    rate_rps: 10
phases:
  - name: only
    duration: 1s
`

func loadText(t testing.TB, text string) (*Scenario, error) {
	path := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path, "")
}

func TestBundledScenariosLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path, "trace.csv")
		assert.NoError(t, err)
	}
}

func TestCorvaneScenariosHaveTheirStatedShape(t *testing.T) {
	for name, expectedRate := range map[string]float64{"corvane": 180_000, "corvane-20k": 22_500} {
		s, err := Load("../../../../scenarios/"+name+".yaml", "")
		require.NoError(t, err)
		var rate float64
		var floorSum, assuredCount, smallCount int
		for _, tenant := range s.ListTenants() {
			rate, floorSum = rate+tenant.RateRPS, floorSum+tenant.FloorRPS
			assuredCount += min(tenant.FloorRPS, 1)
			if tenant.FloorRPS > 0 && tenant.FloorRPS < s.Cluster.Gateways {
				smallCount++
			}
		}
		assert.InDelta(t, expectedRate, rate, 0.01)
		assert.Equal(
			t,
			[]int{400, 40, 64, s.Cluster.Workers * s.Cluster.CapacityRPS / 2},
			[]int{len(s.ListTenants()), assuredCount, s.Cluster.Gateways, floorSum},
		)
		assert.Positive(t, smallCount)
	}
}

func TestByteOrderMarkAndCRLFChangeNothing(t *testing.T) {
	expected, err := loadText(t, minimalScenario)
	require.NoError(t, err)
	actual, err := loadText(t, "\uFEFF"+strings.ReplaceAll(minimalScenario, "\n", "\r\n"))
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"rate_rps: 10", "rate: 10", `line 3: unknown field "rate"`},
		{"rate_rps: 10", "rate_rps: .nan", "line 3: rate_rps must be from"},
		{"rate_rps: 10", "rate_rps: 10\n    floor_rps: -1", "line 4: floor_rps must be from 0"},
		{"rate_rps: 10", "rate_rps: 10\n    count: 3\n    floor_rps: 2", "line 5: floor_rps is the sum over the group"},
		{"rate_rps: 10", "rate_rps: 10\n    shares: {stream: 0.6, async: 0.6}", "line 4: async must be from 0 to 0.4"},
		{"rate_rps: 10", "rate_rps: 10\n    trace: {prompt_scale: 1}", "line 4: file is not set: pass --trace"},
		{"rate_rps: 10", "rate_rps: 10\n    count: 2\n  - {name: café-2, rate_rps: 1}", `line 5: name yields tenant "café-2"`},
		{"duration: 1s", "duration: 1500ms", "line 6: duration must be whole seconds"},
		{"duration: 1s", "duration: 1s\n    load: {cafe: 2}", "line 7: cafe is not the name of a group"},
		{"duration: 1s", "duration: 1s\n    faults: [{action: explode, target: guards}]", "line 7: action must be one of"},
		{"duration: 1s", "duration: 1s\n    faults: [{at: 1s, action: kill, target: guards}]", "line 7: at must be from 0s to 999ms"},
	} {
		_, err := loadText(t, strings.Replace(minimalScenario, test.old, test.replacement, 1))
		assert.ErrorContains(t, err, test.expected)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(minimalScenario)
	f.Add(strings.Replace(minimalScenario, "rate_rps: 10", "rate_rps: 10\n    count: 7\n    zipf: 3\n    floor_rps: 9", 1))
	f.Fuzz(func(t *testing.T, text string) {
		s, err := loadText(t, text)
		if err != nil {
			return
		}
		for _, group := range s.Groups {
			floorSum := 0
			for _, tenant := range group.listTenants() {
				require.Equal(t, group.FloorRPS > 0, tenant.FloorRPS > 0)
				floorSum += tenant.FloorRPS
			}
			require.Equal(t, group.FloorRPS, floorSum)
		}
	})
}
