package replication

import "fmt"

// replicaState is the phase of a replica's life in this process. It only advances:
//
//	stateFollowing ──► stateServing
//	      │                 │
//	      └────────┬────────┘  The shard map no longer has the replica, or its disk has diverged.
//	               ▼
//	        stateHandingOff    Skipped if the log holds no entry of the replica.
//	               ▼
//	         stateDropping ──► deleted, and created again, empty, if the shard map has its slot
//
// The state is not durable. A disk may be an old copy, so every process starts in stateFollowing and proves the rest again.
//
// The installation of a snapshot is no state, because the replica returns to the one that it had: see isInstalling.
type replicaState uint8

const (
	// stateFollowing receives and confirms entries, but takes no query and no write.
	// A full replica is in it until it has caught up, and a log replica for as long as it is a member.
	//
	// Invariant, here and in stateServing: layout and joinEpoch are those of the shard map.
	stateFollowing replicaState = iota
	// stateServing also answers queries, and takes writes if isActive is set. The replica stays in it while it is stale.
	//
	// Invariant: the replica is full, and isInitialized is set.
	stateServing
	// stateHandingOff keeps the log, which may hold the only copy of an acknowledged write, until two active full replicas have it.
	//
	// Invariant, here and in stateDropping: the replica has no links, seals or unverifiedEntries, so it confirms and proves nothing.
	// Invariant: no batch drops it.
	stateHandingOff
	// stateDropping waits for the maintenance batch that deletes the replica.
	stateDropping
)

func (s replicaState) String() string {
	return [...]string{"following", "serving", "handing off", "dropping"}[s]
}

// enterState panics unless next is later than the replica's state.
func (r *replica) enterState(next replicaState) {
	if next <= r.state {
		panic(fmt.Sprintf("replica in slot %d cannot go from state %q to %q", r.slot, r.state, next))
	}
	r.state = next
}

// isRemoved reports whether the replica has stopped being a member of its shard.
func (r *replica) isRemoved() bool { return r.state >= stateHandingOff }

// isInstalling reports whether a snapshot is about to replace the replica's data, or is replacing it.
func (r *replica) isInstalling() bool { return r.snapshot != nil && r.snapshot.isAccepted }

// canAppend is false for a nil replica, and while the replica's data is being removed or replaced.
func (r *replica) canAppend() bool { return r != nil && !r.isRemoved() && !r.isInstalling() }

// isInService reports whether queries may read the replica, which may be nil.
func (r *replica) isInService() bool { return r.canAppend() && r.state == stateServing }

// acceptsWrites reports whether the replica, which may be nil, can be the origin of a write.
func (r *replica) acceptsWrites() bool { return r.isInService() && r.isActive }

// isAwaitingTask reports whether a maintenance batch can drop the replica or install its snapshot now.
func (r *replica) isAwaitingTask() bool {
	hasTask := r.state == stateDropping || r.isInstalling() && !r.isRemoved()
	return hasTask && !r.isInBatch && !r.hasUnapplied()
}
