package backend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartsOfAChoiceListHaveTheirOwnBestOf(t *testing.T) {
	batch := &sequenceBatch{choicesPerPrompt: 3, sequenceCount: 3, slotCount: 2, seed: -1}
	batch.fields = parseObject([]byte(`{"n":3,"best_of":3}`))
	require.JSONEq(t, `{"n":2,"best_of":2}`, string(batch.encodeNextPart()))
	require.JSONEq(t, `{"n":1,"best_of":1}`, string(batch.encodeNextPart()))
}
