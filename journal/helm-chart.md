# The Helm chart

## One StatefulSet for each node

| Option | Verdict |
|---|---|
| One StatefulSet for the region | Its pods share one template, so each would mount every node's key. Only the highest ordinal could be removed, although `node drain` takes any |
| **One for each node** | Each mounts the directory that `feeddb init` generated for it, and can have a load balancer of its own. Kubernetes no longer restarts them in order |

## Restarts

A `preStop` hook that waits for `safe-to-stop` cannot refuse: the pod is killed when its grace period ends. It would also need a token in every pod.
So the update strategy is `OnDelete`, and a script asks before it deletes each pod. An eviction still only respects the region's disruption budget.

## Testing without a container engine

Validating the rendered files against copied schemas would have missed admission and `kubectl`'s behaviour. The test starts a real API server instead, and stands in for the controller and the kubelet.
Its first run hung on the manual's example, which had one router in a region: `safe-to-stop` rightly never approves that node.
