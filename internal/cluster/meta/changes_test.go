package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// commandRunner commits one command at a time, as a leader does.
type commandRunner struct {
	*testing.T
	state *State
}

func newCommandRunner(t *testing.T) *commandRunner {
	return &commandRunner{t, &State{Version: 1, Catalog: &schema.Catalog{OpFormat: schema.LatestOpFormat}, Map: &shardmap.Map{}}}
}

func (r *commandRunner) newPut(name string, weight float64) command {
	definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}, RankProfiles: map[string]api.RankProfile{"hot": {Weights: map[string]float64{"views": weight}}}}
	put := &putCollectionCommand{Name: name, Definition: definition}
	if current := r.state.Catalog.FindCollection(name); current != nil {
		put.CheckedVersion = current.Version
	}
	return command{ID: NewChangeID(r.state, time.Now()), PutCollection: put}
}

func (r *commandRunner) newDelete(name string) command {
	return command{ID: NewChangeID(r.state, time.Now()), DeleteCollection: &deleteCollectionCommand{Name: name}}
}

func (r *commandRunner) expectCode(sent command, expected api.Code) (result any) {
	r.Helper()
	next := *r.state
	result, err := sent.apply(&next)
	if err == nil && expected != "" || err != nil && (ToAPIError(err).Code != expected || next.Catalog != r.state.Catalog) {
		r.Fatalf("error = %v, expected the code %q, and no modification with an error", err, expected)
	}
	next.Version++
	data, err := next.encode()
	assertion.RequireNoError(r, err)
	r.state, err = decodeState(data)
	assertion.RequireNoError(r, err)
	return result
}

func TestLateOrResentDeleteSparesTheSuccessor(t *testing.T) {
	r := newCommandRunner(t)
	r.expectCode(r.newPut("videos", 1), "")
	abandoned, resent := r.newDelete("videos"), r.newDelete("videos")
	r.expectCode(resent, "")
	r.expectCode(resent, "")
	withoutID := r.newPut("videos", 1)
	withoutID.ID = ChangeID{}
	r.expectCode(withoutID, "")
	r.expectCode(resent, "")
	r.expectCode(abandoned, api.CodeTimeout)
	for number := range maxRecordedChanges {
		r.expectCode(r.newPut("other", float64(number)), "")
	}
	r.expectCode(resent, api.CodeTimeout)
	if r.state.Catalog.FindCollection("videos") == nil || len(*r.state.Changes) != maxRecordedChanges {
		t.Errorf("the collections are %v, with %d recorded changes", r.state.Catalog.ListCollections(), len(*r.state.Changes))
	}
}

func TestLatePutFollowsNoLaterChangeOfItsCollection(t *testing.T) {
	r := newCommandRunner(t)
	creation := r.newPut("videos", 1)
	creation.PutCollection.IfVersion = new(uint64(0))
	r.expectCode(creation, "")
	abandoned, repeated, unrelated := r.newPut("videos", 2), r.newPut("videos", 1), r.newPut("users", 1)
	r.expectCode(r.newPut("videos", 1), "") // It modifies nothing, but its sender expects that schema to stay.
	r.expectCode(abandoned, api.CodeTimeout)
	r.expectCode(repeated, "")
	r.expectCode(unrelated, "")
	r.expectCode(r.newPut("videos", 3), "")
	if version := r.expectCode(creation, "").(*schema.Collection).Version; version != 1 || r.state.Catalog.FindCollection("videos").Version != 2 {
		t.Errorf("the resent creation reports version %d and leaves %+v, expected versions 1 and 2", version, r.state.Catalog.FindCollection("videos"))
	}
}

func TestChangeIDServesOneRequest(t *testing.T) {
	r := newCommandRunner(t)
	first := r.newPut("videos", 1)
	r.expectCode(first, "")
	for _, other := range []command{r.newPut("users", 1), r.newPut("videos", 2), r.newDelete("videos")} {
		other.ID = first.ID
		r.expectCode(other, api.CodeInvalidValue)
	}
}

func TestConcurrentProfileChangesKeepTheIndexedDefinition(t *testing.T) {
	r := newCommandRunner(t)
	r.expectCode(r.newPut("videos", 1), "")
	for _, concurrent := range []command{r.newPut("videos", 2), r.newPut("videos", 3)} {
		concurrent.ID = ChangeID{}
		r.expectCode(concurrent, "")
	}
	if previous := r.state.Catalog.FindCollection("videos").FindProfile("hot").Previous; previous.Version != 1 {
		t.Errorf("Previous = %+v, expected version 1", previous)
	}
}

func TestCollectionKeepsItsIdentitySalt(t *testing.T) {
	r := newCommandRunner(t)
	for _, salt := range []uint64{7, 0, 9} {
		put := r.newPut("videos", float64(salt))
		put.PutCollection.IdentitySalt = salt
		if actual := r.expectCode(put, "").(*schema.Collection).IdentitySalt; actual != 7 {
			t.Errorf("after a PUT with the salt %d, IdentitySalt = %d, expected 7", salt, actual)
		}
	}
}

func TestOpFormatAndMembersAreCheckedInOneCommit(t *testing.T) {
	c := startTestCluster(t)
	expectConflict := func(description string, change func(*Service) error) {
		var err error
		c.waitUntil("a leader decides on "+description, func() bool {
			for _, service := range c.services {
				if err = change(service); err == nil || !ToAPIError(err).Code.IsRetryable() {
					return true
				}
			}
			return false
		})
		if err == nil || ToAPIError(err).Code != api.CodeMembershipConflict {
			t.Errorf("%s: error = %v, expected %s", description, err, api.CodeMembershipConflict)
		}
	}
	expectConflict("a raise with an unchecked node", func(service *Service) error {
		return service.RaiseOpFormat(t.Context(), schema.LatestOpFormat, &shardmap.Map{})
	})
	expectConflict("an added node of an older version", func(service *Service) error {
		outdated := shardmap.Node{ID: "z-outdated"}
		service.contacts.recordContact(pollRequest{Node: outdated, OpFormat: 2})
		return service.UpdateMap(t.Context(), Change{}, func(current *shardmap.Map) (*shardmap.Map, error) {
			next := *current
			next.Nodes = append(next.Nodes[:len(next.Nodes):len(next.Nodes)], outdated)
			return &next, nil
		})
	})
}

func FuzzParseChangeID(f *testing.F) {
	valid := NewChangeID(nil, time.UnixMilli(1_800_000_000_000)).String()
	for _, text := range []string{valid, valid + " ", "0-0-0", "1--2-a", fmt.Sprint(1 << 62)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseChangeID(text); err != nil && text == valid || err == nil && (id.IsZero() || id.String() != text) {
			t.Errorf("ParseChangeID(%q) = %v with error %v", text, id, err)
		}
	})
}

func TestLatePutFollowsNoDeleteOfTheAbsentCollection(t *testing.T) {
	r := newCommandRunner(t)
	abandoned, deletion := r.newPut("videos", 1), r.newDelete("videos")
	r.expectCode(deletion, api.CodeCollectionNotFound)
	r.expectCode(deletion, api.CodeCollectionNotFound)
	r.expectCode(abandoned, api.CodeTimeout)
}
