package simulation

import (
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const aliasName = "alias"

// DrawAliasScenario returns a scenario whose clients request an alias. Its routes and its adapters change under load.
func DrawAliasScenario(seed uint64) Scenario {
	drawn := DrawScenario(seed)
	drawn.HasAlias = true
	return drawn
}

// changeAlias routes the alias to the pool and two adapters with new weights, and repeats that until the faults end.
func (s *simulation) changeAlias() {
	if !s.HasAlias || s.now >= s.faultsEnd {
		return
	}
	alias := catalog.ListedModel{Name: aliasName}
	var specs []control.ModelSpec
	for _, name := range []string{"first", "second"} {
		adapter := catalog.ListedModel{Name: name, Pool: modelName, BackendName: name + drawElement(s, "-1", "-1", "-2")}
		specs = append(specs, control.ModelSpec{ListedModel: adapter})
		alias.Routes = append(alias.Routes, catalog.Route{Model: name, Weight: drawElement[uint32](s, 0, 1, 9)})
	}
	alias.Routes = append(alias.Routes, catalog.Route{Model: modelName, Weight: 1})
	specs = append(specs, control.ModelSpec{ListedModel: alias})
	s.submitCommand(control.ApplyModels(specs, true, func(*catalog.Catalog, *catalog.Change) error { return nil }))
	s.scheduleExternal(s.drawDuration(0, 500*time.Millisecond), s.changeAlias)
}

// resolveAlias does the part of the gateway's handler. A gateway that lacks the alias is sent the pool's name.
func (g *gateway) resolveAlias(sent *attempt) {
	if g.HasAlias && sent.Kind == lifecycle.KindExecute {
		sent.ResolveModel(g.lifecycle.GetCatalog(), aliasName)
	}
}

// checkServedModel checks that an execution uses the adapter that the log has for its ticket.
func (c *checker) checkServedModel(started *execution, admitted *decision) {
	var expected string
	if adapter := c.getCatalog().GetListedModel(admitted.billedModel); adapter != nil {
		expected = adapter.BackendName
	}
	if started.model.Adapter != expected || expected != "" && started.model.Requested != aliasName {
		c.fail(Billing, "execution %d uses %+v, but ticket %v has the adapter %q",
			started.number, started.model, admitted.id, expected)
	}
}

// billKey selects a row of a tenant's usage.
type billKey struct {
	model protocol.ModelID
	class protocol.Class
}
