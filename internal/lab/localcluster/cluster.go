// Package localcluster runs a three-region cluster on one machine, each node a process with its own sockets
// and directory, and injects faults into it.
//
// The process that calls Start is the launcher, and the parent of every node. Other processes Attach to it.
package localcluster

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/security"
)

// ErrNotRunning is wrapped when a directory has no live launcher.
var ErrNotRunning = errors.New("no local cluster is running")

// NodeState is the state of a node's process.
type NodeState string

// The states.
const (
	StateRunning NodeState = "running"
	StatePaused  NodeState = "paused"
	StateExited  NodeState = "exited"
)

// Node is one entry of cluster.json.
type Node struct {
	ID            string          `json:"id"`
	Region        string          `json:"region"`
	Roles         []shardmap.Role `json:"roles"`
	URL           string          `json:"url"`
	PID           int             `json:"pid"` // Of the latest process, even if it has exited.
	DataDirectory string          `json:"data_dir"`
	Address       string          `json:"address"`
	State         NodeState       `json:"state"`
	LogFile       string          `json:"log_file"`
}

// HasRole reports whether the node performs role.
func (n Node) HasRole(role shardmap.Role) bool { return slices.Contains(n.Roles, role) }

// ReadLogTail returns the last lines of the node's log.
func (n Node) ReadLogTail() string { return string(readLogTail(n.LogFile)) }

// Cluster controls a running local cluster. It is safe for concurrent use, also by several processes.
type Cluster struct {
	directory   directory
	endpoint    controlEndpoint
	credentials client.Options // Token and TLS.
	launcher    *launcher      // nil after Attach.
	memberships sync.Map       // For each node id, whether the last status listed it.
}

// Attach connects to the cluster that another process runs in path.
func Attach(path string) (*Cluster, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory(path)}
	err = c.directory.readJSON(controlFileName, &c.endpoint)
	if err == nil {
		err = c.sendAction(actionList, "")
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrNotRunning) {
		return nil, fmt.Errorf("%w in %s; 'feeddb local start --dir %[2]s' starts one", ErrNotRunning, path)
	}
	if err == nil && c.endpoint.TLS {
		err = c.loadCredentials()
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cluster) loadCredentials() error {
	issuer := c.directory.getIssuer()
	authorities, authorityError := security.LoadAuthorities(issuer.GetAuthorityPath())
	token, tokenError := issuer.ReadToken(security.PermissionAdmin)
	c.credentials = client.Options{Token: token, TLS: &tls.Config{RootCAs: authorities}}
	return errors.Join(authorityError, tokenError)
}

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return string(c.directory) }

// Issuer returns the location of the secrets of a cluster that was started with TLS.
func (c *Cluster) Issuer() security.Issuer { return c.directory.getIssuer() }

// Nodes returns the nodes with their current pid and state, region by region, then the added ones.
// It returns none if another process was the launcher and has ended.
func (c *Cluster) Nodes() []Node {
	if c.launcher != nil {
		return c.launcher.listNodes()
	}
	reply, _ := c.endpoint.sendRequest(controlRequest{Action: actionList})
	return reply.Nodes
}

// FindNode returns the node with the given id.
func (c *Cluster) FindNode(id string) (Node, bool) { return findNode(c.Nodes(), id) }

func findNode(nodes []Node, id string) (Node, bool) {
	if index := slices.IndexFunc(nodes, func(node Node) bool { return node.ID == id }); index >= 0 {
		return nodes[index], true
	}
	return Node{}, false
}

// GetRouterURLs returns the URLs of a region's routers, or of all routers if region is empty.
func (c *Cluster) GetRouterURLs(region string) (urls []string) {
	for _, node := range c.Nodes() {
		if node.HasRole(shardmap.RoleRouter) && (region == "" || node.Region == region) {
			urls = append(urls, node.URL)
		}
	}
	return urls
}

// GetClientOptions returns GetRouterURLs(region) and, if the cluster uses TLS, its authority and admin token.
func (c *Cluster) GetClientOptions(region string) client.Options {
	options := c.credentials
	options.URLs = c.GetRouterURLs(region)
	return options
}

func (c *Cluster) sendAction(action action, id string) error {
	_, err := c.endpoint.sendRequest(controlRequest{Action: action, Target: id})
	return err
}

// Kill sends SIGKILL to a node and waits for its exit. A node that has exited is left as it is.
func (c *Cluster) Kill(id string) error { return c.sendAction(actionKill, id) }

// ShutDown is Kill with SIGTERM first.
func (c *Cluster) ShutDown(id string) error { return c.sendAction(actionShutDown, id) }

// Restart kills a node if it runs, and starts it on whatever its data directory holds.
// It returns once cluster.json has the new pid. Faults stay in force, the clock offset included.
func (c *Cluster) Restart(id string) error { return c.sendAction(actionRestart, id) }

// Pause sends SIGSTOP to a node.
func (c *Cluster) Pause(id string) error { return c.sendAction(actionPause, id) }

// Resume sends SIGCONT to a node.
func (c *Cluster) Resume(id string) error { return c.sendAction(actionResume, id) }

// AddNode starts one more process. The node holds no shards until it is made a member of the cluster.
func (c *Cluster) AddNode(region string, role shardmap.Role) (Node, error) {
	reply, err := c.endpoint.sendRequest(controlRequest{Action: actionAdd, Target: region, Role: role})
	added, _ := findNode(reply.Nodes, string(reply.AddedID))
	return added, err
}

// Stop ends every node, gracefully if it exits in time, and releases the directory.
func (c *Cluster) Stop() error {
	if c.launcher == nil {
		return c.sendAction(actionStop, "")
	}
	c.launcher.stop()
	return nil
}

// Stopped returns a channel that closes once any process has stopped the cluster.
// It is for the launcher, which then still calls Stop; after Attach it never closes.
func (c *Cluster) Stopped() <-chan struct{} {
	if c.launcher == nil {
		return nil
	}
	return c.launcher.stopped
}
