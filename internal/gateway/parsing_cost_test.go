package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// largeBodyExchange records what its body is throttled for, besides its size.
type largeBodyExchange struct {
	httpserver.Exchange
	body        string
	excessBytes int
}

func (*largeBodyExchange) GetHeader() *fasthttp.RequestHeader { return new(fasthttp.RequestHeader) }

func (e *largeBodyExchange) ReadBody(_ int, reserver httpserver.Reserver) ([]byte, error) {
	reserver.ScheduleBody(len(e.body))
	return []byte(e.body), nil
}

func (e *largeBodyExchange) ThrottleParsing(byteCount int) bool {
	e.excessBytes += byteCount
	return true
}

func TestBodyOfManyItemsIsThrottledByItsParsingCost(t *testing.T) {
	for item, isCostly := range map[string]bool{
		`"":0,`: true, `1,`: true, `[[[[]]]],`: true, `\n`: true,
		`QUJD`: false, `Prose has a comma or two in a sentence, and few line breaks.\n`: false,
	} {
		conn := &largeBodyExchange{body: strings.Repeat(item, 100_000)}
		x := &exchange{conn: conn, charge: charge{gateway: startTestGateway(t, 1<<30), account: new(account)}}
		require.Nil(t, x.readBody())
		if isCostly {
			assert.Greater(t, conn.excessBytes, 2*len(conn.body), item)
		} else {
			assert.Zero(t, conn.excessBytes, item)
		}
	}
}

func TestTranslatedBodyIsThrottledForItsCheck(t *testing.T) {
	conn := &largeBodyExchange{body: strings.Repeat("QUJD", 100_000)}
	x := &exchange{conn: conn, charge: charge{gateway: startTestGateway(t, 1<<30), account: new(account)}}
	x.Endpoint = protocol.EndpointMessages
	require.Nil(t, x.readBody())
	assert.Equal(t, 2*len(conn.body), conn.excessBytes)
}
