package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

var errStopping = errors.New("the cluster is stopping")

// member is a node across its restarts.
type member struct {
	node      shardmap.Node
	arguments []string
	// commandMutex serializes the commands on this node. It is taken before launcher.mutex.
	commandMutex sync.Mutex
	process      *process // Written under both mutexes, and read under either.
}

func (l *launcher) getDataDirectory(id shardmap.NodeID) string {
	return l.directory.joinPath(dataDirectoryName, string(id))
}

func (l *launcher) getLogPath(id shardmap.NodeID) string {
	return l.directory.joinPath(logDirectoryName, string(id)+".log")
}

func (l *launcher) buildArguments(node shardmap.Node) ([]string, error) {
	arguments := []string{
		"server", "--id", string(node.ID), "--data-dir", l.getDataDirectory(node.ID),
		"--topology", l.directory.joinPath(topologyFileName), "--fault-dir", l.directory.joinPath(faultDirectoryName),
		"--region", node.Region, "--machine", node.Machine, "--address", node.Address, "--url", node.URL, "--exit-with-stdin",
	}
	for _, role := range node.Roles {
		arguments = append(arguments, "--roles", string(role))
	}
	if l.options.TLS {
		credentialDirectory := l.directory.joinPath(tlsDirectoryName, string(node.ID))
		fileNames, err := l.directory.getIssuer().WriteNodeCredentials(node, credentialDirectory)
		if err != nil {
			return nil, err
		}
		for flag, name := range fileNames {
			arguments = append(arguments, "--"+flag, filepath.Join(credentialDirectory, name))
		}
	}
	return append(arguments, l.options.ServerArguments...), nil
}

func (l *launcher) addMember(node shardmap.Node) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.addMemberLocked(node)
}

func (l *launcher) addMemberLocked(node shardmap.Node) error {
	arguments, err := l.buildArguments(node)
	if err != nil {
		return err
	}
	added := &member{node: node, arguments: arguments}
	if err := l.startMemberLocked(added); err != nil {
		return err
	}
	l.members = append(l.members, added)
	return nil
}

func (l *launcher) startMemberLocked(m *member) error {
	if l.isStopping {
		return errStopping
	}
	command, logPath := exec.Command(l.options.Binary, m.arguments...), l.getLogPath(m.node.ID)
	assignment := l.assignCores(m)
	command.Env = slices.Concat(assignment.listVariables(), os.Environ(), l.options.Environment)
	started, err := startProcess(command, logPath, assignment, func(state *os.ProcessState) {
		l.options.Logger.Error("node exited", "node", m.node.ID, "status", state.String(), "log", logPath)
		if err := l.publishNodes(); err != nil {
			l.options.Logger.Warn("updating "+clusterFileName+" failed", "error", err)
		}
	})
	if err != nil {
		return fmt.Errorf("start node %s: %w", m.node.ID, err)
	}
	m.process = started
	return nil
}

func (l *launcher) restartMember(m *member) error {
	m.process.kill()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.startMemberLocked(m)
}

// changeMember runs change on one node, then updates cluster.json.
func (l *launcher) changeMember(id string, change func(*member) error) error {
	l.mutex.Lock()
	members := l.members
	l.mutex.Unlock()
	index := slices.IndexFunc(members, func(m *member) bool { return string(m.node.ID) == id })
	if index < 0 {
		return fmt.Errorf("unknown node %q; 'feeddb local status' lists the nodes, such as %s", id, members[len(members)-1].node.ID)
	}
	target := members[index]
	target.commandMutex.Lock()
	defer target.commandMutex.Unlock()
	if err := change(target); err != nil {
		return fmt.Errorf("%s: %w", id, err)
	}
	return l.publishNodes()
}

// addNode starts a node that is not in the initial topology, on the ports after the last node's if they are free.
func (l *launcher) addNode(region string, role shardmap.Role) (shardmap.NodeID, error) {
	if !slices.Contains(Regions, region) {
		return "", fmt.Errorf("region %q is not one of %v", region, Regions)
	}
	if role != shardmap.RoleStorage && role != shardmap.RoleRouter && role != shardmap.RoleReader {
		return "", fmt.Errorf("role %q is not storage, reader or router", role)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := 0
	for _, m := range l.members {
		if m.node.Region == region && m.node.HasRole(role) {
			index++
		}
	}
	firstPort := l.options.BasePort + portsPerNode*len(l.members)
	if err := checkPorts(firstPort, portsPerNode); err != nil {
		firstPort, err = l.pickPorts(portsPerNode)
		if err != nil {
			return "", err
		}
	}
	node := describeNode(region, role, index, firstPort, l.options.TLS)
	if err := l.addMemberLocked(node); err != nil {
		return "", err
	}
	l.layout.AddedNodes = append(l.layout.AddedNodes, node)
	return node.ID, errors.Join(l.directory.writeJSON(layoutFileName, l.layout), l.publishNodesLocked())
}

func (l *launcher) listNodes() []Node {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.listNodesLocked()
}

func (l *launcher) listNodesLocked() []Node {
	nodes := make([]Node, len(l.members))
	for index, m := range l.members {
		nodes[index] = Node{
			ID: string(m.node.ID), Region: m.node.Region, Roles: m.node.Roles, URL: m.node.URL, Address: m.node.Address,
			PID: m.process.command.Process.Pid, State: m.process.getState(),
			DataDirectory: l.getDataDirectory(m.node.ID), LogFile: l.getLogPath(m.node.ID),
		}
	}
	return nodes
}

func (l *launcher) publishNodes() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.publishNodesLocked()
}

func (l *launcher) publishNodesLocked() error {
	if !l.isReady {
		return nil
	}
	return l.directory.writeJSON(clusterFileName, map[string][]Node{"nodes": l.listNodesLocked()})
}
