package config

import (
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	testTopology = `cluster: test
nodes:
  - {id: b-1, region: b, address: "127.0.0.1:7105"}
  - {id: a-2, region: a, address: "127.0.0.1:7103", roles: [storage]}
  - {id: a-1, region: a, address: 127.0.0.1}
`
	testConfig  = "id: a-1\ntopology: topology.yaml\ndata-dir: data\nretry-window: 1h\n"
	credentials = "tls-ca: a\ntls-cert: b\ntls-key: c\ntoken-hashes: d\n"
)

func loadNode(t testing.TB, directory, configText, topologyText string, arguments ...string) (Node, error) {
	for name, text := range map[string]string{"feeddb.yaml": configText, "topology.yaml": topologyText} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var node Node
	flags := pflag.NewFlagSet("server", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	node.AddFlags(flags)
	err := flags.Parse(append(arguments, "--config", filepath.Join(directory, "feeddb.yaml")))
	if err == nil {
		err = node.Load(flags)
	}
	return node, err
}

func TestDefaultsAndPrecedence(t *testing.T) {
	directory := t.TempDir()
	node, err := loadNode(t, directory, testConfig+"rebuild-timeout: 1m\n", testTopology, "--rebuild-timeout=2m")
	actual := []any{node.Self, node.HTTPListen, node.PeerListen, node.DataDirectory, node.RetryWindow, node.RebuildTimeout, node.Topology.ShardCount}
	expected := []any{
		shardmap.Node{
			ID: "a-1", Region: "a", Machine: "127.0.0.1", Address: "127.0.0.1:7101", URL: "http://127.0.0.1:7100",
			Roles: []shardmap.Role{shardmap.RoleRouter, shardmap.RoleStorage, shardmap.RoleMeta},
		},
		"127.0.0.1:7100", "127.0.0.1:7101", filepath.Join(directory, "data"), time.Hour, 2 * time.Minute, 256,
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("loaded %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestJoiningNodeDescribesItselfAndListensOnLoopback(t *testing.T) {
	node, err := loadNode(t, t.TempDir(), testConfig+credentials+"region: b\nroles: Storage, router\naddress: b-2.example\n", testTopology, "--id=b-2")
	if err != nil || node.Self.URL != "https://b-2.example:7100" || len(node.Self.Roles) != 2 || node.PeerListen != "127.0.0.1:7101" {
		t.Errorf("loaded %+v listening on %s, error %v", node.Self, node.PeerListen, err)
	}
}

func TestFilesAsEditorsSaveThemGiveTheSameResult(t *testing.T) {
	directory := t.TempDir()
	expected, _ := loadNode(t, directory, testConfig, testTopology)
	for name, rewrite := range map[string]func(string) string{
		"CRLF":            strings.NewReplacer("\n", "\r\n").Replace,
		"empty lines":     strings.NewReplacer("\n", "  \n\n").Replace,
		"key spelling":    strings.NewReplacer("data-dir", "DATA_DIR", "id:", "ID:", "nodes", "Nodes", "[storage]", "STORAGE").Replace,
		"byte order mark": func(text string) string { return "\ufeff" + text },
		"separators":      func(text string) string { return "# Title\n---\n" + text + "---\n" },
		"UTF-16": func(text string) string {
			encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return encoded
		},
	} {
		if actual, err := loadNode(t, directory, rewrite(testConfig), rewrite(testTopology)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: loaded %+v with error %v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestInvalidSettingsNameTheCause(t *testing.T) {
	for _, testCase := range []struct{ configLines, topologyLines, arguments, expected string }{
		{"datadir: x", "", "", `line 5: unknown key "datadir"`},
		{"Data_Dir: x", "", "", "already set on line 3"},
		{"fault-dir: x", "", "", `unknown key "fault-dir"`},
		{"rebuild-timeout: 10", "", "", `rebuild-timeout: invalid value "10"`},
		{"log-format:", "", "", "has no value"},
		{"tls-ca: ~/ca.pem", "", "", "starts with '~'"},
		{"---\nid: b-1", "", "", "a second YAML document"},
		{"roles:\n\t- router", "", "", "line 6 holds a tab"},
		{"region: b", "", "", "Region:b"},
		{"", "", "--data-dir=", "missing --data-dir"},
		{"", "", "--id=a-9", `node "a-9" is not in`},
		{"", "", "--retry-window=0", "--retry-window 0s"},
		{"", "", "--http-listen=:7100", `--http-listen ":7100" is not a loopback address`},
		{"", "", "--peer-listen=0.0.0.0:7101", "is not a loopback address"},
		{"", "", "--id=b-2 --region=b --address=b-2.example", "is not a loopback address"},
		{"", "", "--http-listen=7100", `"7100" is not host:port`},
		{"tls-ca: a", "", "", "missing --tls-cert, --tls-key, --token-hashes"},
		{credentials, "", "--fault-dir=x --http-listen=:7100", "--fault-dir enables fault injection"},
		{"", "shards: 0", "", `shards: "0" is not an integer from 1`},
		{"", "  - {id: a-1, region: a, address: x}", "", `two nodes have the id "a-1"`},
		{"", "  - {id: ../x, region: a, address: x}", "", `line 6: id "../x"`},
		{"", "  - {id: x, region: a, address: '127.0.0.1:7102'}", "", `127.0.0.1:7102 is used by node "a-2"`},
		{"", "  - {id: x, region: a, address: 'http://x:1'}", "", "is not host:port"},
		{"", "  - {id: x, region: a, address: x, roles: voter}", "", `role "voter"`},
		{"", "  - {id: x, region: a, address: x, url: 'http://x/v1'}", "", `url "http://x/v1"`},
		{"", "  - {id: x, region: c, address: x, roles: router}", "", `region "c" of node "x" has no storage node`},
	} {
		_, err := loadNode(t, t.TempDir(), testConfig+testCase.configLines, testTopology+testCase.topologyLines, strings.Fields(testCase.arguments)...)
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}

func TestEverySettingIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	flags := pflag.NewFlagSet("server", pflag.ContinueOnError)
	new(Node).AddFlags(flags)
	flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Hidden && !strings.Contains(string(page), "`"+flag.Name+"`") {
			t.Errorf("docs/configuration.md lacks `%s`", flag.Name)
		}
	})
}

func FuzzTopologySurvivesRewriting(f *testing.F) {
	f.Add([]byte(testTopology))
	f.Add([]byte("nodes: [{id: no, region: &r 1, address: '::1', url: 'H:9/'}, {id: *r, region: 2, address: h}]"))
	path := filepath.Join(f.TempDir(), "topology.yaml")
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected Topology
		if root, err := parseDocument(data); err != nil || expected.decode(root, false) != nil {
			return
		}
		if err := WriteTopology(path, expected); err != nil {
			t.Fatal(err)
		}
		if actual, err := ReadTopology(path, false); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("read %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}
