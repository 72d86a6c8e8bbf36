package admin

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const modelsYAML = `
models:
  - {name: ft, pool: llama, backend_name: acme-lora, tenants: [acme]}
  - {name: next, tenants: []}
  - {name: latest, routes: {llama: 75, next: 25, absent: 50}}
tenants: [{name: acme}, {name: hobby}]`

func newCatalogWithPools() *catalog.Catalog {
	return new(catalog.Catalog).Apply(&catalog.Change{
		Version: 1, Shards: []catalog.Shard{{}}, Settings: []catalog.Settings{catalog.DefaultSettings},
		Models: []catalog.Model{{ID: 1, Name: "llama", LiveCapacityRPS: 1000, LiveSlots: 100}, {ID: 2, Name: "next"}},
	})
}

// applyFile returns the catalog after the tenants file, as a replica restores it from a snapshot.
func applyFile(t *testing.T, current *catalog.Catalog, text string, prune bool) (*catalog.Catalog, error) {
	file, err := config.DecodeTenants("file", strings.NewReader(text))
	require.NoError(t, err)
	command, err := buildApplyCommand(ApplyRequest{TenantsFile: *file, Prune: prune}, nil)
	require.NoError(t, err)
	after, err := control.Preview(current, 1_799_364_000e6, command)
	if err != nil {
		return nil, err
	}
	return new(catalog.Catalog).ApplyEncoded(codec.Append(nil, after.Snapshot()))
}

func mustApplyFile(t *testing.T, current *catalog.Catalog, text string, prune bool) *catalog.Catalog {
	after, err := applyFile(t, current, text, prune)
	require.NoError(t, err)
	return after
}

func TestTenantsResolveOnlyTheirModels(t *testing.T) {
	current := mustApplyFile(t, newCatalogWithPools(), modelsYAML, false)
	acme, hobby := current.FindTenant("acme").ID, current.FindTenant("hobby").ID
	require.Equal(t, []string{"llama", "ft", "latest"}, current.ListModelNames(acme))
	require.Equal(t, []string{"llama", "latest"}, current.ListModelNames(hobby))
	require.Equal(t, catalog.ModelTarget{Pool: 1, Adapter: 3}, current.ResolveModel(acme, "ft", nil))
	for _, name := range []string{"ft", "acme-lora", "next", "absent"} {
		require.Zero(t, current.ResolveModel(hobby, name, nil), name)
	}
	counts := map[catalog.ModelTarget]int{}
	for number := range 10_000 {
		counts[current.ResolveModel(hobby, "latest", []byte(strconv.Itoa(number)))]++
	}
	require.Len(t, counts, 2)
	require.InDelta(t, 2500, counts[catalog.ModelTarget{Pool: 2}], 150)
	require.Empty(t, listChanges(current, mustApplyFile(t, current, modelsYAML, true)))
}

func TestModelStaysPrivateUnlessAFileOpensIt(t *testing.T) {
	current := mustApplyFile(t, newCatalogWithPools(), modelsYAML, false)
	current = mustApplyFile(t, current, "tenants: [{name: hobby}]", true)
	current = mustApplyFile(t, current, "tenants: [{name: acme}]", false)
	require.Equal(t, []string{"llama", "latest"}, current.ListModelNames(current.FindTenant("acme").ID))
	pruned := mustApplyFile(t, current, "{models: [], tenants: []}", true)
	require.Equal(
		t,
		[]string{`model "next" was private, and every tenant can now use it`},
		listModelWarnings(current, pruned),
	)
}

func TestRedefinedAdapterKeepsItsOldDefinitionForOpenTickets(t *testing.T) {
	current := mustApplyFile(t, newCatalogWithPools(), modelsYAML, false)
	oldID := current.FindListedModel("ft").ID
	current = mustApplyFile(t, current, "models: [{name: ft, pool: llama, tenants: [hobby]}]", false)
	require.Equal(t, "ft", current.FindListedModel("ft").BackendName)
	require.Equal(t, "acme-lora", current.GetListedModel(oldID).BackendName)
}

func TestAliasMayTakeTheNameOfItsPool(t *testing.T) {
	current := mustApplyFile(t, newCatalogWithPools(), `
models: [{name: llama, routes: {llama: 1, next: 0}, token_weights: {output: 4}}, {name: ft, pool: llama}]
tenants: [{name: acme, contracts: [{model: llama, floor_rps: 1, deadline_ms: 300}]}]`, false)
	require.Equal(t, catalog.ModelTarget{Pool: 1}, current.ResolveModel(1, "llama", nil))
	require.EqualValues(t, 4000, current.GetTokenWeights("llama").Output)
}

func TestInconsistentModelsAreRefused(t *testing.T) {
	current := mustApplyFile(t, newCatalogWithPools(), modelsYAML, false)
	const contract = ", contracts: [{floor_rps: 1, deadline_ms: 300, model: "
	for text, expected := range map[string]string{
		"models: [{name: a, routes: {ft: 1}}]":                   `would open the private model "ft"`,
		"models: [{name: a, routes: {ft: 1}, tenants: [hobby]}]": `would open the private model "ft"`,
		"models: [{name: llama, tenants: [hobby]}]":              `would open the private model "llama"`,
		"models: [{name: a, routes: {latest: 1}}]":               "which is an alias",
		"models: [{name: a, pool: latest}]":                      "which is an alias",
		"models: [{name: a, pool: ft, tenants: [acme]}]":         "which is an adapter",
		"models: [{name: a, tenants: [nobody]}]":                 `tenant "nobody" does not exist`,
		"tenants: [{name: acme" + contract + "ft}]}]":            "a contract names a pool",
		"{models: [{name: llama, tenants: []}, {name: latest, routes: {next: 1}}], tenants: [{name: hobby" +
			contract + "llama}]}]}": "may request no model of that pool",
	} {
		_, err := applyFile(t, current, text, false)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestAliasCannotOpenAPrivatePoolThroughAnAdapter(t *testing.T) {
	const file = `
models:
  - {name: llama, tenants: [acme]}
  - {name: ft, pool: llama, tenants: []}
  - {name: latest, routes: {ft: 1}, tenants: [acme]}
tenants: [{name: acme}, {name: hobby}]`
	current := mustApplyFile(t, newCatalogWithPools(), file, false)
	for _, tenants := range []string{"", ", tenants: [acme, hobby]"} {
		_, err := applyFile(t, current, "models: [{name: latest, routes: {ft: 1}"+tenants+"}]", false)
		require.ErrorContains(t, err, `model "latest" would open the private model "llama"`)
	}

	opened := *current.FindListedModel("latest") // as 0.4.0 has stored it
	opened.IsPrivate, opened.Tenants = false, nil
	current = current.Apply(&catalog.Change{Version: 2, ListedModels: []catalog.ListedModel{opened}})
	require.NotZero(t, current.ResolveModel(current.FindTenant("acme").ID, "latest", nil))
	require.Zero(t, current.ResolveModel(current.FindTenant("hobby").ID, "latest", nil))
	mustApplyFile(t, current, "tenants: [{name: hobby, suspended: true}]", false)
	mustApplyFile(t, current, "models: [{name: other, tenants: [acme]}]", false)
	_, err := applyFile(t, current, "models: [{name: latest, routes: {ft: 1}, tenants: [hobby]}]", false)
	require.ErrorContains(t, err, `model "latest" would open the private model "llama"`)
}

func TestLaterContractNeedsAccessToItsPool(t *testing.T) {
	const contract = "tenants: [{name: hobby, contracts: " +
		"[{model: llama, floor_rps: 1, deadline_ms: 300, starts_at: 2030-01-01T00:00:00Z}]}]"
	current := mustApplyFile(t, newCatalogWithPools(),
		"models: [{name: llama, tenants: [acme]}]\ntenants: [{name: acme}, {name: hobby}]", false)
	_, err := applyFile(t, current, contract, false)
	require.ErrorContains(t, err, `tenant "hobby" has a contract for pool "llama", but may request no model`)

	current = current.Apply(&catalog.Change{Version: 2, PlansVersion: 1, Plans: catalog.Plans{{ // as 0.4.0 has stored it
		Contracts: []catalog.Contract{{Tenant: current.FindTenant("hobby").ID, Model: 1, FloorRPS: 1}},
	}}})
	mustApplyFile(t, current, "tenants: [{name: acme, suspended: true}]", false)
}

func TestApplyShowsAccessForARecreatedTenant(t *testing.T) {
	current := mustApplyFile(t, newCatalogWithPools(), modelsYAML, false)
	current = mustApplyFile(t, current, "tenants: [{name: hobby}]", true)
	current = mustApplyFile(t, current, "tenants: [{name: acme}]", false)
	require.Equal(t,
		[]Change{{Action: "update", Kind: "model", Model: "ft",
			Fields: []FieldChange{{"tenants", "[acme (deleted)]", "[acme]"}}}},
		listChanges(current, mustApplyFile(t, current, modelsYAML, false)))
}
