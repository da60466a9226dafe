package resourceusage

import (
	"maps"
	"testing"
	"testing/fstest"
)

func readUsage(files map[string]string) Usage {
	all := map[string]string{"proc/self/status": "VmRSS:\t900 kB\nRssAnon:\t100 kB\n", "proc/meminfo": "MemTotal: 2000 kB\nMemAvailable: 1500 kB\n"}
	maps.Copy(all, files)
	root := fstest.MapFS{}
	for name, content := range all {
		root[name] = &fstest.MapFile{Data: []byte(content)}
	}
	return NewMemoryReader(root).ReadUsage()
}

func TestUsageFollowsTheLowestLimit(t *testing.T) {
	for name, testCase := range map[string]struct {
		files    map[string]string
		expected Usage
	}{
		"machine": {nil, Usage{100 << 10, 2000 << 10, 1500 << 10}},
		"limit on a parent that two processes share": {map[string]string{
			"proc/self/cgroup": "0::/pod/node\n", "sys/fs/cgroup/pod/node/memory.max": "max\n",
			"sys/fs/cgroup/pod/memory.max": "1024000\n", "sys/fs/cgroup/pod/memory.stat": "anon 204800\nanon_thp 0\nfile 700000\n",
		}, Usage{100 << 10, 1000 << 10, 900 << 10}},
		"other processes use most of the cgroup": {map[string]string{
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "1024000\n", "sys/fs/cgroup/memory.stat": "anon 819200\n",
		}, Usage{100 << 10, 1000 << 10, 300 << 10}},
		"ten equal processes fill the cgroup to its reserve": {map[string]string{
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "1064960\n", "sys/fs/cgroup/memory.stat": "anon 1024000\n",
		}, Usage{100 << 10, 1040 << 10, 104 << 10}},
		"memory.high": {map[string]string{
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "max\n", "sys/fs/cgroup/memory.high": "409600\n",
		}, Usage{100 << 10, 400 << 10, 400 << 10}},
		"version 1 with a limit on an invisible parent": {map[string]string{
			"proc/self/cgroup": "4:memory:/docker/f00\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "9223372036854771712\n",
			"sys/fs/cgroup/memory/memory.stat": "hierarchical_memory_limit 409600\ntotal_rss 102400\n",
		}, Usage{100 << 10, 400 << 10, 400 << 10}},
		"no RssAnon": {map[string]string{"proc/self/status": "VmRSS:\t300 kB\n"}, Usage{300 << 10, 2000 << 10, 1700 << 10}},
		"version 1 in a container": {map[string]string{
			"proc/self/cgroup": "5:cpu:/\n4:memory:/docker/f00\n0::/\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "409600\n",
			"sys/fs/cgroup/memory/memory.stat": "total_rss 102400\n",
		}, Usage{100 << 10, 400 << 10, 400 << 10}},
	} {
		if usage := readUsage(testCase.files); usage != testCase.expected {
			t.Errorf("%s: usage = %+v, expected %+v", name, usage, testCase.expected)
		}
	}
}

func FuzzReadUsage(f *testing.F) {
	f.Add("0::/a/../..\n4:cpu,memory:x", "4096", "anon 1\nshmem")
	f.Fuzz(func(t *testing.T, membership, limit, statistics string) {
		usage := readUsage(map[string]string{"proc/self/cgroup": membership, "sys/fs/cgroup/memory.max": limit, "sys/fs/cgroup/memory.stat": statistics})
		if usage.Usable > usage.Limit {
			t.Errorf("usage = %+v, expected Usable to be at most Limit", usage)
		}
	})
}
