package admin

import (
	"context"
	"encoding/hex"
	"net/http"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	cellsPath = "/v1/cells"
	// KeyHashBytes is the length of an element of Cell.KeyHashes, before its encoding.
	KeyHashBytes = 8
)

// Cell is an element of the response of GET /v1/cells: what a load balancer needs to steer tenants to their gateways.
type Cell struct {
	// ID is that of the cell's shard.
	ID       int      `json:"id"`
	Guards   []string `json:"guards"`
	Gateways []string `json:"gateways"`
	Tenants  []string `json:"tenants"`
	// KeyHashes has, in hexadecimal, the first bytes of the SHA-256 of each API key of Tenants.
	KeyHashes []string `json:"key_hashes"`
}

// ListCells returns the cells in order of their IDs. Any guard answers, from its own catalog.
func (c *Client) ListCells(ctx context.Context) (cells []Cell, err error) {
	err = c.sendWithRetries(ctx, apiCall{method: http.MethodGet, path: cellsPath, result: &cells})
	return cells, err
}

func (s *server) listCells(context.Context, *request) (any, error) {
	return buildCells(s.node.GetCatalog()), nil
}

func buildCells(current *catalog.Catalog) []Cell {
	cells, gateways := make([]Cell, len(current.Shards)), map[protocol.ShardID]catalog.Gateways{}
	for _, gateway := range current.Gateways {
		if gateway.IsOpen() {
			gateways[gateway.Cell] = append(gateways[gateway.Cell], gateway)
		}
	}
	for index, shard := range current.Shards {
		cells[index] = Cell{index, []string{}, listGatewayNames(gateways[shard.ID]), []string{}, []string{}}
		for _, member := range shard.Replicas {
			cells[index].Guards = append(cells[index].Guards, current.GetMember(member).Name)
		}
	}
	for tenant := range current.Tenants.All() {
		if !tenant.Deleted {
			cells[tenant.Shard].Tenants = append(cells[tenant.Shard].Tenants, tenant.Name)
		}
	}
	for key := range current.Keys.All() {
		if tenant := current.GetTenant(key.Tenant); tenant != nil && !tenant.Deleted && !key.Revoked {
			cell := &cells[tenant.Shard]
			cell.KeyHashes = append(cell.KeyHashes, hex.EncodeToString(key.Hash[:KeyHashBytes]))
		}
	}
	listed := []Cell{}
	for _, cell := range cells {
		if current.IsCell(protocol.ShardID(cell.ID)) || len(cell.Tenants) > 0 {
			listed = append(listed, cell)
		}
	}
	return listed
}
