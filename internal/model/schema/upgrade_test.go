package schema

import (
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestDefaultAmongSeveralProfilesIsRefusedBesideVersion010(t *testing.T) {
	catalog := &Catalog{Collections: []*Collection{{Name: "videos", Profiles: []RankProfile{{Name: "hot"}}}}}
	for _, testCase := range []struct {
		name, defaultName string
		profiles          map[string]api.RankProfile
		isRefused         bool
	}{
		{"videos", "", map[string]api.RankProfile{"hot": {}, "new": {}}, true},
		{"users", "new", map[string]api.RankProfile{"hot": {}, "new": {}}, true},
		{"users", "", map[string]api.RankProfile{"hot": {}, "new": {}}, false},
		{"videos", "hot", map[string]api.RankProfile{"hot": {}}, false},
	} {
		for _, catalog.OpFormat = range []int{0, 2} {
			err := catalog.CheckDefaultProfile(testCase.name, api.Schema{RankProfiles: testCase.profiles, DefaultRankProfile: testCase.defaultName})
			if (err != nil) != (testCase.isRefused && catalog.OpFormat == 0) {
				t.Errorf("%+v at op format %d: error = %v", testCase, catalog.OpFormat, err)
			}
		}
	}
}
