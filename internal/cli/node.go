package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cli/display"
)

const (
	nodePollInterval = 500 * time.Millisecond
	// blockedTimeout is how long a command waits for an unreachable or full node that blocks its change. It allows for a restart.
	blockedTimeout = 10 * time.Second
)

var errChangeUndone = errors.New("a later change has undone this one")

func init() { register(newNodeCommand) }

// nodeCommands holds the flags that the subcommands of feeddb node share.
type nodeCommands struct {
	connection *connectionFlags
	output     *outputFlags
	noWait     bool
	drain      api.DrainRequest
}

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "List, add, drain and replace nodes", Args: cobra.NoArgs}
	// Without RunE, cobra would answer a misspelled safe-to-stop with help and the exit code 0.
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	n := &nodeCommands{connection: addConnectionFlags(command), output: addOutputFlags(command)}
	add := &cobra.Command{
		Use:   "add NODE",
		Short: "Make a running node a member, and move its share of shards to it",
		Long:  "Make a running node a member, and move its share of shards to it.\nFor a member, cancel its drain and adopt its new address.",
		Args:  cobra.ExactArgs(1),
		RunE: n.connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			return n.changeMembership(command, cluster, arguments[0], "add", nil)
		}),
	}
	drain := &cobra.Command{Use: "drain NODE", Short: "Move a node's replicas and voter to the rest of its region, then remove it", Args: cobra.ExactArgs(1)}
	replace := &cobra.Command{Use: "replace OLD NEW", Short: "Move all that OLD holds to the running node NEW, then remove OLD", Args: cobra.ExactArgs(2)}
	for _, removal := range []*cobra.Command{drain, replace} {
		removal.RunE = n.connection.withClient(n.runDrain)
		removal.Flags().BoolVar(&n.drain.Force, "force", false, "accept losing a region's log replicas, or writes that only unreachable nodes hold")
	}
	for _, change := range []*cobra.Command{add, drain, replace} {
		change.Flags().BoolVar(&n.noWait, "no-wait", false, "return before the replicas have moved")
	}
	list := &cobra.Command{Use: "list", Short: "List the members, and running nodes that can be added", Args: cobra.NoArgs, RunE: n.connection.withClient(n.runList)}
	command.AddCommand(list, add, drain, replace, n.newStopCheckCommand(), n.newTrustDiskCommand())
	return command
}

func getNodePath(id, action string) string { return "/v1/nodes/" + url.PathEscape(id) + "/" + action }

func fetchNodeList(ctx context.Context, cluster *client.Client) (list api.NodeList, err error) {
	err = cluster.Call(ctx, http.MethodGet, "/v1/nodes", nil, &list)
	return list, err
}

func (n *nodeCommands) runList(command *cobra.Command, cluster *client.Client, _ []string) error {
	list, err := fetchNodeList(command.Context(), cluster)
	if err != nil {
		return err
	}
	return n.output.printResult(command, list, func(printer *display.Printer) {
		rows := [][]string{{"NODE", "REGION", "MACHINE", "ROLES", "STATE", "FULL", "LOG", "NOTES"}}
		for _, node := range list.Nodes {
			rows = append(rows, []string{node.ID, node.Region, node.Machine, strings.Join(node.Roles, ","), node.State,
				strconv.Itoa(node.FullShards), strconv.Itoa(node.LogShards), formatMemberNotes(node, list.Leader)})
		}
		printer.PrintTable(rows)
		printer.Printf("Map epoch %d, %s moving.\n", list.MapEpoch, display.FormatCount(list.MovingShards, "shard"))
	})
}

func formatMemberNotes(node api.Member, leader string) string {
	var notes []string
	if !node.Reachable {
		notes = append(notes, "unreachable")
	}
	if node.ID == leader {
		notes = append(notes, "schema leader")
	}
	if len(node.AwaitedVoters) > 0 {
		notes = append(notes, "fenced, awaits "+strings.Join(node.AwaitedVoters, ","))
	}
	if node.JoiningShards > 0 {
		notes = append(notes, "copying "+display.FormatCount(node.JoiningShards, "shard"))
	}
	if len(node.BlockedBy) > 0 {
		notes = append(notes, "blocked by "+strings.Join(node.BlockedBy, ","))
	}
	if len(node.FullTargets) > 0 {
		notes = append(notes, "needs memory or disk on "+strings.Join(node.FullTargets, ","))
	}
	return strings.Join(notes, "; ")
}

func (n *nodeCommands) runDrain(command *cobra.Command, cluster *client.Client, arguments []string) error {
	if slices.Contains(arguments, "") {
		return errors.New("a node id is empty; nothing was changed")
	}
	if len(arguments) > 1 {
		n.drain.Successor = arguments[1]
	}
	return n.changeMembership(command, cluster, arguments[0], "drain", n.drain)
}

func (n *nodeCommands) changeMembership(command *cobra.Command, cluster *client.Client, id, action string, body any) error {
	var change api.MembershipChange
	if err := cluster.Call(command.Context(), http.MethodPost, getNodePath(id, action), body, &change); err != nil {
		return err
	}
	if !n.noWait {
		if err := waitUntilSettled(command, cluster, id, action == "drain", change.MapEpoch); errors.Is(err, errChangeUndone) {
			return err
		} else if err != nil {
			return fmt.Errorf("the change is committed and continues (see 'feeddb node list'): %w", err)
		}
	}
	return n.runList(command, cluster, nil)
}

// waitUntilSettled waits for the change of node id that was committed at epoch. It fails if unreachable or full nodes block
// that change or a later one undoes it, and does not wait for other changes that they block.
func waitUntilSettled(command *cobra.Command, cluster *client.Client, id string, isDrain bool, epoch uint64) error {
	reportedCount, unblockedAt := 0, time.Now()
	expectedState := api.NodeActive
	if isDrain {
		expectedState = api.NodeDraining
	}
	return pollUntilDone(command.Context(), func() (bool, error) {
		list, err := fetchNodeList(command.Context(), cluster)
		if err != nil || list.MapEpoch < epoch {
			return false, err
		}
		if list.MovingShards > 0 && list.MovingShards != reportedCount {
			reportedCount = list.MovingShards
			command.PrintErrf("%s moving\n", display.FormatCount(reportedCount, "shard"))
		}
		index := slices.IndexFunc(list.Nodes, func(member api.Member) bool { return member.ID == id && member.State != api.NodeUnlisted })
		switch {
		case index < 0 && isDrain:
			return list.Settled || slices.ContainsFunc(list.Nodes, isBlocked), nil
		case index < 0:
			return false, fmt.Errorf("%w: %s is not a member", errChangeUndone, id)
		case list.Nodes[index].State != expectedState:
			return false, fmt.Errorf("%w: %s is %s", errChangeUndone, id, list.Nodes[index].State)
		}
		awaited := list.Nodes[index]
		// Another blocked change keeps the cluster from settling, and may hold the shards that an added node is still to get.
		other := slices.IndexFunc(list.Nodes, isBlocked)
		isIdleAddition := !isDrain && !isBlocked(awaited) && list.Nodes[index].JoiningShards == 0
		if other >= 0 && isIdleAddition {
			if hasFullShare(list, list.Nodes[index]) {
				return true, nil
			}
			awaited = list.Nodes[other]
		}
		if !isBlocked(awaited) {
			unblockedAt = time.Now()
		} else if time.Since(unblockedAt) > blockedTimeout {
			return false, describeBlockers(awaited)
		}
		return list.Settled, nil
	})
}

func isBlocked(member api.Member) bool {
	return len(member.BlockedBy)+len(member.FullTargets) > 0
}

func describeBlockers(member api.Member) error {
	if len(member.BlockedBy) == 0 {
		return fmt.Errorf("it is blocked by the full memory or disk of %s; raise that limit, or purge data", strings.Join(member.FullTargets, ", "))
	}
	return fmt.Errorf("it is blocked by the unreachable %s; start each, or drain or replace it with --force to give up the writes that only it holds",
		strings.Join(member.BlockedBy, ", "))
}

// hasFullShare reports whether added holds its share of its region's full replicas, which is none without the storage role.
func hasFullShare(list api.NodeList, added api.Member) bool {
	return !slices.Contains(added.Roles, "storage") || !slices.ContainsFunc(list.Nodes, func(other api.Member) bool {
		return other.Region == added.Region && other.FullShards > added.FullShards+1
	})
}

func (n *nodeCommands) newStopCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop NODE",
		Short: "Check that stopping a node fails no request and degrades no answer",
		Long:  "Check that stopping a node fails no request and degrades no answer. The exit code is 3 if it is not safe.",
		Args:  cobra.ExactArgs(1),
	}
	timeout := command.Flags().Duration("wait", 0, "how long to wait for it to become safe, such as 5m")
	command.RunE = n.connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		var check api.StopCheck
		deadline := time.Now().Add(*timeout)
		err := pollUntilDone(command.Context(), func() (bool, error) {
			err := cluster.Call(command.Context(), http.MethodGet, getNodePath(arguments[0], "safe-to-stop"), nil, &check)
			hasTimedOut := !time.Now().Before(deadline)
			if err != nil && !hasTimedOut && client.GetCode(err).IsRetryable() {
				return false, nil // A rolling restart also restarts the router that this command calls.
			}
			return check.Safe || hasTimedOut, err
		})
		if err != nil {
			return err
		}
		err = n.output.printResult(command, check, func(printer *display.Printer) {
			if check.Safe {
				printer.Printf("%s is safe to stop.\n", arguments[0])
			}
		})
		if err == nil && !check.Safe {
			return exitError{fmt.Errorf("%s is not safe to stop: %s", arguments[0], strings.Join(check.Reasons, "; ")), exitCodeDegraded}
		}
		return err
	})
	return command
}

func (n *nodeCommands) newTrustDiskCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "trust-disk NODE",
		Short: "Let a fenced voter vote without hearing from the other voters",
		Long: "Let a fenced voter vote without hearing from the other voters.\n" +
			"Use it only if the node's data directory was not restored from an older copy. Otherwise the schema can fork.",
		Args: cobra.ExactArgs(1),
		RunE: n.connection.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			return cluster.Call(command.Context(), http.MethodPost, getNodePath(arguments[0], "trust-disk"), nil, nil)
		}),
	}
}

func pollUntilDone(ctx context.Context, poll func() (isDone bool, err error)) error {
	for {
		if isDone, err := poll(); isDone || err != nil {
			return err
		}
		if !concurrency.Sleep(ctx, nodePollInterval) {
			return ctx.Err()
		}
	}
}
