package control

import (
	"fmt"
	"reflect"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// MaxListedModels limits the undeleted listed models of a cluster.
const MaxListedModels = 10_000

// ApplyModels creates or updates the listed models, whose IDs it ignores. With prune it deletes those that models omits.
func ApplyModels(models []catalog.ListedModel, prune bool) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		var lastID protocol.ListedModelID
		if count := len(current.ListedModels); count > 0 {
			lastID = current.ListedModels[count-1].ID
		}
		// isKept has the names in models, and whether each keeps its ID.
		isKept := make(map[string]bool, len(models))
		for _, model := range models {
			if _, isDuplicate := isKept[model.Name]; isDuplicate {
				return fmt.Errorf("model %q is listed twice", model.Name)
			}
			existing := current.FindListedModel(model.Name)
			isKept[model.Name] = existing != nil && existing.Pool == model.Pool && existing.BackendName == model.BackendName
			if isKept[model.Name] {
				model.ID = existing.ID
			} else {
				lastID = getNextID(current, lastID)
				model.ID = lastID
			}
			if !reflect.DeepEqual(existing, &model) {
				change.ListedModels = append(change.ListedModels, model)
			}
		}
		modelCount := len(models)
		for _, model := range current.ListedModels {
			switch keepsID, isListed := isKept[model.Name]; {
			case model.Deleted || keepsID:
			case isListed || prune:
				model.Deleted, model.Tenants, model.Routes = true, nil, nil
				change.ListedModels = append(change.ListedModels, model)
			default:
				modelCount++
			}
		}
		if modelCount > MaxListedModels {
			return fmt.Errorf("%d listed models exceed the limit of %d", modelCount, MaxListedModels)
		}
		return nil
	}
}
