package admin

import (
	"fmt"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// applyModels adds the request's models to change. A request without that list prunes none.
func applyModels(body ApplyRequest, current *catalog.Catalog, change *catalog.Change) error {
	models := make([]catalog.ListedModel, len(body.Models))
	for index, model := range body.Models {
		if err := model.Check(); err != nil {
			return err
		}
		weights, _ := model.TokenWeights.Scale() // Check has tested it.
		models[index] = catalog.ListedModel{Name: model.Name, Pool: model.Name, TokenWeights: weights}
	}
	return control.ApplyModels(models, body.Prune && body.Models != nil)(current, change)
}

func listModelFields(model *catalog.ListedModel) []field {
	if model == nil {
		return nil
	}
	return []field{{"token_weights", formatTokenWeights(model.TokenWeights)}}
}

func formatTokenWeights(weights catalog.TokenWeights) string {
	const scale = catalog.TokenWeightScale
	return fmt.Sprintf("{input: %v, cached_input: %v, output: %v}",
		float64(weights.Input)/scale, float64(weights.CachedInput)/scale, float64(weights.Output)/scale)
}

// appendModelChanges compares the listed models by name.
func appendModelChanges(changes []Change, before, after *catalog.Catalog) []Change {
	isCompared := map[string]bool{}
	for _, model := range after.ListedModels {
		if !isCompared[model.Name] {
			isCompared[model.Name] = true
			changes = appendChange(changes, Change{Kind: "model", Model: model.Name},
				listModelFields(before.FindListedModel(model.Name)), listModelFields(after.FindListedModel(model.Name)))
		}
	}
	return changes
}
