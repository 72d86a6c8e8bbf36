package devcluster

import (
	"context"
	"errors"
)

func (c *Cluster) startNodes(context.Context) error {
	return errors.New("the guard role is not part of this build")
}
