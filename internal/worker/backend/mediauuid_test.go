package backend

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestMediaUUIDIsNotForwarded(t *testing.T) {
	for _, template := range []string{
		`{"messages":[{"content":[{"type":"image_url","image_url":{"url":"a"},"uuid":VALUE}]}]}`,
		`{"messages":[ {"content":"uuid"} , { "content" : [ "a", { "uuid" : VALUE } , {"uuid":VALUE,"b":1} ] } ]}`,
		`{"messages":[{"content":[],"c\u006fntent":[{"\u0075uid":VALUE,"uui\u0064":VALUE}]}]}`,
		`{"input":[[{"content":[{"uuid":VALUE}]}],[{"content":[{"uuid":VALUE}]}]]}`,
		`{"messages":[{"uuid":"a","content":[{"text":"\"uuid\":1"}],"tool_calls":[{"uuid":"a"}]}]}`,
	} {
		for _, value := range []string{`"page-\"1"`, `-1.5e3`, `true`, `{"a":[1]}`, `null`} {
			body := []byte(strings.ReplaceAll(template, "VALUE", value))
			request, err := new(Backend).rewriteRequest(new(profile), &call{job: new(core.Job)}, body)
			require.NoError(t, err)
			assert.Equal(t, strings.ReplaceAll(template, "VALUE", "null"), string(request.body))
		}
	}
}
