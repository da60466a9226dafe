package conformance

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/clients/internal/toolchain"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

// driver makes calls with the client of one language. One in another process reads each call, and writes its reply, as a line of JSON.
type driver interface {
	runCall(call) (reply, error)
}

// call names a method of a client, and has its arguments.
//
//	connect        creates Client from Connection
//	put_schema     returns the version
//	write          returns the hidden ops, and keeps the objects of Ops for repeat
//	repeat         writes those objects at Indexes again
//	write_each     sends Ops through a batching writer, and returns the indexes that failed
//	create_batch   returns the saved text of a batch of Ops
//	write_batch    loads Text and sends it, and returns the hidden ops
//	get_token      returns the client's token, which observe_token takes as Text
//	get_fields     returns an entity's fields, or null
//	query, scroll  return the ids and fields of the hits, and the ids of each page
//	export         returns the decoded lines
type call struct {
	Method        string            `json:"method"`
	Client        string            `json:"client"`
	Connection    *connection       `json:"connection,omitzero"`
	Collection    string            `json:"collection"`
	ID            string            `json:"id,omitzero"`
	Text          string            `json:"text,omitzero"`
	Schema        *api.Schema       `json:"schema,omitzero"`
	Query         *api.QueryRequest `json:"query,omitzero"`
	Ops           []api.Op          `json:"ops,omitzero"`
	Indexes       []int             `json:"indexes,omitzero"`
	Visibility    api.Visibility    `json:"visibility,omitzero"`
	AllowDegraded bool              `json:"allow_degraded,omitzero"`
}

type connection struct {
	URLs             []string `json:"urls"`
	FallbackURLs     []string `json:"fallback_urls"`
	Token            string   `json:"token"`
	CAFile           string   `json:"ca_file,omitzero"`
	RequestTimeoutMS int      `json:"request_timeout_ms"`
	RetryTimeoutMS   int      `json:"retry_timeout_ms"`
}

type reply struct {
	Result json.RawMessage `json:"result"`
	// Error is a router's code, "degraded", "ambiguous" or "transport". For a write, INDEX:OUTCOME of each failure precedes it.
	Error   string `json:"error"`
	Message string `json:"message"`
}

var driverStarters = map[string]func(*testing.T) driver{
	"go": func(t *testing.T) driver { return newGoDriver(t) },
	"python": func(t *testing.T) driver {
		toolchain.RequirePython(t)
		command := exec.Command("python3", "-B", filepath.Join(toolchain.PythonDirectory, "tests", "conformance_driver.py"))
		command.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(toolchain.PythonDirectory, "src"))
		return startProcessDriver(t, command)
	},
	"typescript": func(t *testing.T) driver {
		return startProcessDriver(t, exec.Command("node", filepath.Join(toolchain.BuildTypeScript(t), "dist", "test", "conformanceDriver.js")))
	},
}

type processDriver struct {
	calls   *json.Encoder
	replies *json.Decoder
}

func startProcessDriver(t *testing.T, command *exec.Cmd) driver {
	input, err := command.StdinPipe()
	assertion.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	assertion.RequireNoError(t, err)
	command.Stderr = t.Output()
	assertion.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		// The process must end by itself: an unclosed client must not keep a program alive.
		if input.Close(); command.Wait() != nil {
			t.Errorf("%s ended with %v", command, command.ProcessState)
		}
	})
	return &processDriver{json.NewEncoder(input), json.NewDecoder(output)}
}

func (d *processDriver) runCall(sent call) (received reply, err error) {
	if err = d.calls.Encode(sent); err == nil {
		err = d.replies.Decode(&received)
	}
	return received, err
}
