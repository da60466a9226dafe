package meta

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
