package backend

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOnlyCompleteEmbeddingsAreBilled(t *testing.T) {
	const first, encoded = `{"index":0,"embedding":[0.5,-1e-3]}`, `{"index":0,"embedding":"AACAPw=="}`
	for _, test := range []struct {
		input, rows string
		isComplete  bool
	}{
		{`"a"`, first, true},
		{`[5,6,7]`, first, true},
		{`["a","b"]`, `{"index":1,"embedding":[1,2]},` + first, true},
		{`[[5],[6]]`, encoded + `,{"index":1,"embedding":"AAD\/Pw=="}`, true},
		{`"a"`, `{"index":0,"embedding":[]}`, false},
		{`"a"`, `{"index":0,"embedding":""}`, false},
		{`"a"`, `{"index":0,"embedding":"AACAP"}`, false},
		{`"a"`, `{"index":0,"embedding":[0.5,null]}`, false},
		{`"a"`, first + `,{"index":1,"embedding":[1,2]}`, false},
		{`["a","b"]`, first, false},
		{`["a","b"]`, first + `,` + first, true},
		{`["a","b","c"]`, first + `,` + first + `,{"index":2,"embedding":[1,2]}`, false},
		{`["a","b"]`, first + `,{"index":2,"embedding":[1,2]}`, false},
		{`["a","b"]`, first + `,{"index":1,"embedding":null}`, false},
		{`["a","b"]`, first + `,{"index":1,"embedding":[1]}`, false},
		{`["a","b"]`, encoded + `,{"index":1,"embedding":"AA=="}`, false},
	} {
		f := startReplyingFixture(t, http.StatusOK, `{"data":[`+test.rows+`],"usage":{"prompt_tokens":7}}`)
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, `{"input":`+test.input+`}`))
		assert.Equal(t, test.isComplete, result.Outcome.Billed, "%+v", test)
		assert.Equal(t, test.isComplete, result.Outcome.Cause == protocol.CodeNone, "%+v", test)
	}
}

func FuzzCheckEmbeddings(f *testing.F) {
	f.Add(`[{"index":1,"embedding":[1]},{"index":0,"embedding":"AA=="}]`, `["a","b"]`)
	f.Fuzz(func(t *testing.T, rows, input string) {
		inputCount := countInputs(gjson.Parse(input))
		if gjson.Valid(rows) && checkEmbeddings(gjson.Parse(rows), inputCount) == nil {
			assert.EqualValues(t, inputCount, gjson.Get(rows, "#").Int())
		}
	})
}
