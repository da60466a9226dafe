package importer

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestTimestampSpellings(t *testing.T) {
	for expected, spellings := range map[string][]string{
		"2021-07-06T16:04:47Z": {
			"Tue Jul 06 16:04:47 +0000 2021", "Tue Jul  6 16:04:47 2021", "Tue Jul 06 09:04:47 PDT 2021", "Tue Jul 6 18:04:47 2021 +0200",
			"Tuesday, 06-Jul-21 16:04:47 GMT", "Tue, 6 Jul 2021 12:04:47 -0400 (EDT)", "Tue Jul 06 2021 18:04:47 GMT+0200 (Central European Summer Time)",
			"[06/Jul/2021:09:04:47 -0700]", "06JUL2021:16:04:47", "06-JUL-21 04.04.47.000000 PM", "2021-07-06 18:04:47 +0200 CEST", "2021:07:06 16:04:47",
			"20210706T160447Z", "20210706160447", "July 6th, 2021 at 4:04:47 p.m.", "2021-07-06T18:04:47+02:00[Europe/Paris]", "2021年7月6日 16:04:47",
			"2021-07-06 21:34:47 UTC+5:30", "16:04:47 6 July 2021",
			"2021-07-06 16:04:47.000000000000", "2021-07-06 19:04:47 +0300 +03", "2021-07-06 18:04:47 +0200 CEST m=+0.012", "2021-07-06 11:04:47 −05:00",
			"Tue Jul 06 2021 18:04:47 GMT+0200 (Mitteleuropäische Sommerzeit)", "Tue Jul 06 2021 18:04:47 GMT+0200 (GMT+02:00)", "4:04:47 PM · Jul 6, 2021",
			"Jul  6 2021  4:04:47:000PM", "2021-07-06-16.04.47.000000", "2021-07-06_16-04-47", "06-Jul-21 16.04.47", "2021-07-06 12:04:47 America/New_York",
			"2021-07-06 11:04:47 CDT", "/Date(1625587487000)/",
		},
		"2021-09-25T00:00:00Z":    {"25-Sep-21", "25 Sept. 2021", "Sep 25 2021", "Sep 25, '21", "2021-Sep-25", "Saturday, September 25, 2021", "25th of September 2021", "20210925", "25. 9. 2021", "Sat 9/25/2021", "Sep 25 2021 12AM"},
		"2021-09-25T12:04:47.25Z": {"2021-09-25 12:04:47,250", "9/25/2021 12:04:47.25 PM"},
		"<nil>":                   {"0", "False", "0000-00-00 00:00:00"},
		"error: expected a date": {"Sep 2021", "Sep 25", "31-Sep-21", "25 Sep 2021 24:30", "25 Sep 2021 13:00 PM", "25 Sep Oct 2021", "16:04", "about 25 Sep 2021", "20211325",
			"Sep 25 at 10", "Sep 20-25", "20-25 Sep", "Sep 45 21", "2021-07-06 16:04:47 Europe/Nowhere"},
		"error: is a Saturday": {"Fri, 25 Sep 2021"},
		"error: --time-zone":   {"Tue Jul 06 16:04:47 CST 2021"},
	} {
		for _, spelling := range spellings {
			checkImportedValue(t, formatColumn("created_at", "", spelling), Options{}, "created_at", expected)
		}
	}
	shanghai, err := time.LoadLocation("Asia/Shanghai")
	assertion.RequireNoError(t, err)
	options := Options{Format: Format{DateOrder: "ymd", TimeZone: shanghai}}
	checkImportedValue(t, formatColumn("created_at", "", "21-Sep-25 08:00 CST"), options, "created_at", "2021-09-25T00:00:00Z")
}

func FuzzParseTimestamp(f *testing.F) {
	for _, seed := range []string{"Tue Jul 06 16:04:47 +0000 2021", "25-Sep-21", "20210706T160447Z", "4PM 1/13/2021"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var format Format
		if instant, err := format.parseTimestamp(text); err == nil && instant.Year() > 0 && instant.Year() < 9999 {
			if again, err := format.parseTimestamp(instant.UTC().Format("Mon Jan 2 15:04:05.999999999 -0700 2006")); err != nil || !again.Equal(instant) {
				t.Errorf("%q is %v, which is read back as %v, error %v", text, instant, again, err)
			}
		}
	})
}
