package meta

import (
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// deploymentFileName holds the CacheOptions.DeploymentID under which the directory last had no cluster id, or a confirmed one.
const deploymentFileName = "deployment"

// loadDeploymentID sets hasOtherDeployment. It follows the loading of the cluster id.
func (c *Cache) loadDeploymentID() error {
	if c.options.DeploymentID == "" {
		return nil
	}
	recorded, err := readFile(c.getPath(deploymentFileName), c.options.Logger)
	c.hasOtherDeployment.Store(string(recorded) != c.options.DeploymentID)
	if c.ClusterID() == "" {
		c.recordDeploymentID()
	}
	return err
}

func (c *Cache) recordDeploymentID() {
	if !c.hasOtherDeployment.Swap(false) {
		return
	}
	if err := writeFile(c.getPath(deploymentFileName), []byte(c.options.DeploymentID)); err != nil {
		c.options.Logger.Warn("cannot record the deployment id; the next start tries again", "error", err)
	}
}

// mayBeInNewCluster reports whether the configuration was generated after the data directory was written, and one of its
// surveyed storage or voter nodes is not among the holders of this node's cluster id. No number of holders then confirms that id.
// A node that the map lacks does not count, because the topology file keeps removed nodes.
func (c *Cache) mayBeInNewCluster(surveyed []shardmap.Node, holders machineSet) bool {
	return c.hasOtherDeployment.Load() && slices.ContainsFunc(surveyed, func(node shardmap.Node) bool {
		hasNodeID := func(listed shardmap.Node) bool { return listed.ID == node.ID }
		isInitialMember := slices.ContainsFunc(c.listNodes(), hasNodeID) && slices.ContainsFunc(c.options.InitialNodes, hasNodeID)
		return isInitialMember && hasPersistentDisk(node) && !holders.containsMachine(node)
	})
}
