package conformance

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func checkBatchAfterLostResponses(s session) {
	lossy, _ := s.connectThroughProxy(false, faultLoseResponse, faultLoseResponse)
	batch := call{Method: "write_batch", Text: s.getText(call{Method: "create_batch", Ops: []api.Op{newCaption("batch"), newView(), newView()}})}
	for range 2 {
		lossy.expectError(batch, "0:unknown 1:unknown 2:unknown transport")
	}
	s.expectResult(batch, `[]`)
	s.writeOps(newCaption("later"))
	s.expectResult(batch, `[]`)
	s.expectVideo("later", 2)
}

// checkBatchOfAnotherClient exchanges batches with the Go client, and passes them to the command line. In a json field, another spelling of a number would count again.
func checkBatchOfAnotherClient(s session) {
	other := s
	other.driver = newGoDriver(s.T)
	other = other.connect(s.getConnection("b"))
	s.writeOps(newCaption("a"))
	spelled := fmt.Sprintf(`{"ops": [{"collection": %q, "id": "v1", "op_id": %q, "increment": {"views": 1, "heat": {"value": 1, "at": %q}}, "initial": {"heat": 1.5}, "set": {"extra": [1.50, 1e3, 9007199254740993, "<é>"]}}]}`,
		s.collection, client.DeriveOpID(time.Now(), "view"), time.Now().Add(-time.Hour).Format(time.RFC3339))
	for _, text := range []string{spelled, s.getText(call{Method: "create_batch", Ops: []api.Op{newView()}}), other.getText(call{Method: "create_batch", Ops: []api.Op{newView()}})} {
		s.expectResult(call{Method: "write_batch", Text: text}, `[]`)
		other.expectResult(call{Method: "write_batch", Text: text}, `[]`)
		settings := s.getConnection("c")
		command := exec.CommandContext(s.Context(), clustertest.BuildBinary(s.T), "write", "--file", "-", "--url", settings.URLs[0], "--token", settings.Token, "--ca-file", settings.CAFile)
		command.Stdin = strings.NewReader(text)
		if output, err := command.CombinedOutput(); err != nil {
			s.Fatalf("feeddb write: %v\n%s", err, output)
		}
	}
	s.expectVideo("a", 3)
}

func checkRepeatedCall(s session) {
	lossy, _ := s.connectThroughProxy(false, faultLoseResponse, faultLoseResponse)
	s.writeOps(newCaption("a"))
	repetition := call{Method: "repeat", Indexes: []int{0, 1}}
	lossy.expectError(call{Method: "write", Ops: []api.Op{newView(), newView()}}, "0:unknown 1:unknown transport")
	lossy.expectError(repetition, "0:unknown 1:unknown transport")
	s.expectResult(repetition, `[]`)
	s.expectVideo("a", 2)
	s.expectResult(repetition, `[]`) // After a success, the same ops are new events.
	s.expectVideo("a", 4)
}

// checkAmbiguousReuse fails a call in its second request, for a field that is added afterwards.
func checkAmbiguousReuse(s session) {
	const requestOpCount = 5000
	ops := slices.Concat([]api.Op{newCaption("a")}, slices.Repeat([]api.Op{newView()}, requestOpCount-1), []api.Op{newInvalidOp()})
	s.expectError(call{Method: "write", Ops: ops}, "5000:refused unknown_field")
	s.expectError(call{Method: "repeat", Indexes: []int{1}}, "ambiguous")
	extended := api.Schema{Fields: map[string]api.Field{"absent": {Type: "counter"}}, RankProfiles: videoSchema.RankProfiles}
	for name, field := range videoSchema.Fields {
		extended.Fields[name] = field
	}
	s.expectResult(call{Method: "put_schema", Schema: &extended}, `2`)
	whole := call{Method: "repeat"}
	for index := range ops {
		whole.Indexes = append(whole.Indexes, index)
	}
	s.expectResult(whole, `[]`)
	s.expectVideo("a", requestOpCount-1)
}

func checkResentSchemaChange(s session) {
	s, _ = s.connectThroughProxy(true, faultLoseResponse)
	changed := videoSchema
	changed.Version, changed.RankProfiles = 1, map[string]api.RankProfile{"hot": {Weights: map[string]float64{"heat": 1}}}
	s.expectResult(call{Method: "put_schema", Schema: &changed}, `2`)
}

// checkAbandonedWrite delivers an attempt after the next write of its client, or of one that has observed its token.
func checkAbandonedWrite(s session) {
	lossy, proxy := s.connectThroughProxy(false, faultDelay)
	lossy.expectError(call{Method: "write", Ops: []api.Op{newCaption("abandoned")}}, "0:unknown transport")
	s.expectResult(call{Method: "observe_token", Text: lossy.getText(call{Method: "get_token"})}, `null`)
	s.writeOps(newCaption("later"))
	proxy.deliverDelayedRequest()
	s.expectVideo("later", 0)
}
