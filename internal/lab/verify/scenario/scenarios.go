package scenario

// scenarios maps each name to a sequence of steps. A scenario starts on a healthy cluster, and may leave nodes killed
// and network or disk faults in force.
var scenarios = map[string]func(*driver){
	"no-fault": (*driver).sleepPastStalenessBound,

	"kill-node":    killNode,
	"kill-leader":  killLeader,
	"kill-region":  killRegion,
	"kill-all":     killAllNodes,
	"crash-loop":   crashRepeatedly,
	"pause-node":   pauseNode,
	"pause-router": pauseRouter,
	"clock-jump":   jumpClock,

	"split-region":     splitRegion,
	"split-node":       splitNode,
	"split-router":     splitRouter,
	"split-one-way":    splitOneWay,
	"split-partial":    splitPartially,
	"split-three-way":  splitThreeWays,
	"split-moving":     moveSplit,
	"flapping-link":    flapLink,
	"packet-loss":      losePackets,
	"restart-in-split": restartRegionInSplit,

	"empty-disk":         func(d *driver) { restartOnDamagedDisk(d, emptyDisk) },
	"old-disk":           func(d *driver) { restartOnDamagedDisk(d, oldDisk) },
	"torn-log":           func(d *driver) { restartOnDamagedDisk(d, tornLog) },
	"corrupt-disk":       func(d *driver) { restartOnDamagedDisk(d, corruptDisk) },
	"failing-disk":       failDisk,
	"unreplicated-disk":  loseUnreplicatedDisk,
	"disk-loss-in-split": loseDiskInSplit,
	"slow-catch-up":      catchUpSlowly,
	"old-voter":          rollBackVoter,

	"add-and-drain":           func(d *driver) { exchangeNode(d, d.changeMembership) },
	"kill-during-move":        func(d *driver) { exchangeNode(d, d.changeMembershipBesideDeadNode) },
	"rebuild":                 rebuildDeadNode,
	"rebuild-after-disk-loss": rebuildAfterDiskLoss,
	"replace-after-disk-loss": replaceAfterDiskLoss,
	"mixed":                   mixFaults,
}
