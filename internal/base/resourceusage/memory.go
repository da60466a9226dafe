package resourceusage

import (
	"cmp"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Usage describes a resource of the process, in bytes.
type Usage struct {
	Used  int64
	Limit int64
	// Usable is the part of Limit that other processes leave to this one.
	Usable int64
}

// Restrict returns the usage under a further limit. A limit of 0 means none.
func (u Usage) Restrict(limit int64) Usage {
	if limit > 0 {
		u.Limit, u.Usable = min(u.Limit, limit), min(u.Usable, limit)
	}
	return u
}

// MemoryReader measures the memory that the kernel cannot evict, on the Go heap or off it. It is safe for concurrent use.
type MemoryReader struct {
	root    fs.FS
	cgroups []cgroup // The process's own and its ancestors.
}

type cgroup struct {
	directory  string
	limitFiles []string
	usedKeys   [2]string // In memory.stat.
}

// NewMemoryReader returns a reader of the files under proc and sys in root.
func NewMemoryReader(root fs.FS) *MemoryReader {
	r := &MemoryReader{root: root}
	for line := range strings.Lines(r.readFile("proc/self/cgroup")) {
		switch parts := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(parts) < 3:
		case parts[1] == "":
			r.addCgroups(cgroup{"sys/fs/cgroup", []string{"memory.max", "memory.high"}, [...]string{"anon", "shmem"}}, parts[2])
		case slices.Contains(strings.Split(parts[1], ","), "memory"):
			r.addCgroups(cgroup{"sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}, [...]string{"total_rss", "total_shmem"}}, parts[2])
		}
	}
	return r
}

// addCgroups adds the cgroup name below mount, and its ancestors. A container may see only mount itself.
func (r *MemoryReader) addCgroups(mount cgroup, name string) {
	group, name := mount, path.Join("/", name)
	group.directory = path.Join(mount.directory, name)
	if slices.ContainsFunc(group.limitFiles, func(file string) bool { return r.readFile(group.directory, file) != "" }) {
		r.cgroups = append(r.cgroups, group)
	}
	if name != "/" {
		r.addCgroups(mount, path.Dir(name))
	}
}

// readFile returns "" for a file that this system lacks.
func (r *MemoryReader) readFile(names ...string) string {
	content, _ := fs.ReadFile(r.root, path.Join(names...))
	return string(content)
}

// findNumber returns the number that follows key at the start of a line, or 0.
func findNumber(content, key string) (number int64) {
	for line := range strings.Lines(content) {
		if !strings.HasPrefix(line, key) {
			continue
		}
		if words := strings.Fields(line); len(words) > 1 && words[0] == key {
			number, _ = strconv.ParseInt(words[1], 10, 64)
		}
	}
	return number
}

// reserveDivisor gives the part of a machine or a shared cgroup that no process plans to use.
const reserveDivisor = 20

// ReadUsage returns the process's usage under the lowest limit among its cgroups and its machine.
func (r *MemoryReader) ReadUsage() Usage {
	machine, status := r.readFile("proc/meminfo"), r.readFile("proc/self/status")
	// gVisor has no RssAnon. VmRSS also counts mapped files, of which a node has few.
	usage := Usage{Used: cmp.Or(findNumber(status, "RssAnon:"), findNumber(status, "VmRSS:")) << 10, Limit: findNumber(machine, "MemTotal:") << 10}
	if usage.Limit == 0 || usage.Used == 0 {
		return Usage{Limit: math.MaxInt64, Usable: math.MaxInt64} // Only Linux has these files.
	}
	machineBytes := usage.Limit
	usage.Usable = min(usage.Used+max(findNumber(machine, "MemAvailable:")<<10-machineBytes/reserveDivisor, 0), machineBytes)
	for _, group := range r.cgroups {
		statistics := r.readFile(group.directory, "memory.stat")
		if limit := r.readLimit(group, statistics); limit < machineBytes {
			groupUsed := max(findNumber(statistics, group.usedKeys[0])+findNumber(statistics, group.usedKeys[1]), usage.Used)
			usage = usage.Restrict(limit)
			usage.Usable = min(usage.Usable, computeUsableBytes(limit, usage.Used, groupUsed))
		}
	}
	return usage
}

// readLimit returns the lowest limit of group, or math.MaxInt64 if it has none.
func (r *MemoryReader) readLimit(group cgroup, statistics string) int64 {
	// In version 1, a container sees the limits of its ancestors only through this key.
	lowest := cmp.Or(max(findNumber(statistics, "hierarchical_memory_limit"), 0), math.MaxInt64)
	for _, file := range group.limitFiles {
		limit, err := strconv.ParseInt(strings.TrimSpace(r.readFile(group.directory, file)), 10, 64)
		if err == nil && limit > 0 { // "max" means no limit.
			lowest = min(lowest, limit)
		}
	}
	return lowest
}

// computeUsableBytes returns what the other processes of a cgroup leave of its limit. Several nodes in one cgroup
// each count the same free memory, so once that is down to the reserve, each has only its share by use.
func computeUsableBytes(limit, processUsed, groupUsed int64) int64 {
	if freeBytes := limit - groupUsed; freeBytes > limit/reserveDivisor {
		return processUsed + freeBytes
	}
	return int64(float64(limit) * float64(processUsed) / float64(groupUsed))
}
