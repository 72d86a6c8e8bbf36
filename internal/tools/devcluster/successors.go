package devcluster

import (
	"fmt"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
)

const successorSuffix = "-next"

// buildSuccessors allocates the missing addresses in the state and returns clusterfile.File.Successors.
func (l layout) buildSuccessors() (nodes []clusterfile.Node, err error) {
	if !l.options.HasSuccessors {
		return nil, nil
	}
	var keys []string
	for index := range l.countNodes(pki.RoleWorker) {
		name := formatNodeName(pki.RoleWorker, index) + successorSuffix
		keys = append(keys, name+"/listen", name+"/ops")
	}
	if err := l.state.allocateAddresses(keys); err != nil {
		return nil, err
	}
	for index := range l.countNodes(pki.RoleWorker) {
		nodes = append(nodes, l.buildNode(pki.RoleWorker, index, successorSuffix))
	}
	return nodes, nil
}

// StartSuccessor starts one of clusterfile.File.Successors. It does not wait for readiness.
func (c *Cluster) StartSuccessor(node clusterfile.Node) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped || c.processes[node.Name] != nil {
		return fmt.Errorf("%s has been started before, or the cluster is stopped", node.Name)
	}
	return c.startNodeLocked(&node, nil)
}
