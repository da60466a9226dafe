package httpapi

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestRetentionChangeNeedsATrustedTime(t *testing.T) {
	day, week := &api.Retention{Field: "posted", MaxAge: "24h"}, &api.Retention{Field: "posted", MaxAge: "168h"}
	catalog := requireSuccess(new(schema.Catalog).Evolve("stories", api.Schema{Fields: map[string]api.Field{"posted": {Type: "timestamp"}}, Retention: day}, nil))
	local, jumpedBack := hlc.Reading{Level: hlc.LevelLocal}, hlc.Reading{Level: hlc.LevelConfirmed, Jump: -time.Hour}
	jumpedAhead := hlc.Reading{Level: hlc.LevelConfirmed, Jump: time.Hour}
	for _, testCase := range []struct {
		next      *api.Retention
		clock     hlc.Reading
		isRefused bool
	}{
		{nil, local, false},
		{week, local, true},
		{day, jumpedBack, false},
		{week, jumpedBack, true},
		{week, jumpedAhead, true},
		{day, jumpedAhead, false},
		{&api.Retention{Field: "posted", MaxAge: "1h"}, jumpedAhead, false},
		{&api.Retention{Field: "posted", MaxAge: "168h", MinCutoff: time.Unix(1e9, 0)}, jumpedAhead, false},
	} {
		if err := checkRetentionChange(catalog.Collections[0], testCase.next, testCase.clock); (err != nil) != testCase.isRefused {
			t.Errorf("retention %+v at %+v: error = %v, expected a refusal: %t", testCase.next, testCase.clock, err, testCase.isRefused)
		}
	}
}
