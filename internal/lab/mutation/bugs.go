package mutation

// The bugs that both a simulation and 'feeddb verify' must catch. Each breaks one guarantee directly.
var (
	AcknowledgeAfterOneLog = NewBug("acknowledge after one log", "replication/write.go",
		"link.canAcknowledge && c.stream.remotes[index].committed >= c.sequence", "link.index == index")
	NoDeduplication = NewBug("no deduplication", "engine/crdt/entity.go",
		"return change.Kind.IsIncrement()", "return false")
	NoDeduplicationInPacks = NewBug("no deduplication in packs", "replication/pack/coalescer.go",
		"c.uses[number].distinctCount--", "")
	OmitMissingShard = NewBug("omit a missing shard", "router/routing/merge.go",
		"= g.Shards.Subtract(g.merged), g.isApp", "= g.Shards.Subtract(shard.SetOf(0)).Subtract(g.merged), g.isApp")
	NeverReportStale = NewBug("never report stale", "replication/freshness.go",
		"coverage.MaxLag <= StaleAfter", "true")
	BreakTiesByArrival = NewBug("break register ties by arrival", "engine/crdt/stamp.go",
		"cmp.Compare(s.Origin, other.Origin), cmp.Compare(s.Floor, other.Floor)", "0")
	StampEachCopy = NewBug("order each copy of an op by its own stamp", "engine/crdt/stamp.go",
		"if op.WindowMillis == 0 {", "if true {")
	IgnoreExpiry = NewBug("stamp an attempt after its expiry", "replication/clock.go",
		"case write.ExpiresAt != 0 &&", "case false &&")
	ServeFromOldDisk = NewBug("serve from an old disk", "replication/proof.go",
		"link.peer.unreachableTicks < startupGraceTicks", "false")
	GiveUpDeadNode = NewBug("give up a dead node's disk without force", "cluster/shardmap/loss.go",
		"return node.Loss != nil", "return node.IsDead")
	VoteFromOldDisk = NewBug("vote from an old disk", "cluster/meta/voter/recovery.go",
		"if len(v.listAwaitedVoters()) > 0 {", "if len(v.listAwaitedVoters()) > 0 && v.recovery.record.isEmpty() {")
)

// NewBug returns a bug with one edit. file is relative to the directory internal.
func NewBug(name, file, old, replacement string) Bug {
	return Bug{Name: name, Edits: []Edit{{File: "internal/" + file, Old: old, New: replacement}}}
}
