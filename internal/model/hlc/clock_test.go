package hlc

import (
	"testing"
	"time"
)

var trueTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func TestNextIncreasesWhenTheWallClockJumpsBack(t *testing.T) {
	var clock Clock
	first := clock.Next(FromTime(trueTime))
	if second := clock.Next(FromTime(trueTime.Add(-time.Hour))); second != first+1 {
		t.Errorf("Next = %x, expected %x", second, first+1)
	}
}

func TestCheckTokenAdmitsOnlyASmallAdvance(t *testing.T) {
	for _, testCase := range []struct {
		lastLead, tokenLead time.Duration
		isValid, isDue      bool
	}{
		{0, MaxTokenAdvance, true, true},
		{0, time.Second, true, false},
		{0, time.Minute, false, false},
		{time.Hour, time.Hour, true, true},
		{time.Hour, time.Hour + time.Millisecond, true, false},
		{time.Hour, time.Hour + time.Minute, false, false},
	} {
		clock := Clock{last: FromTime(trueTime.Add(testCase.lastLead))}
		if isValid, isDue := clock.CheckToken(FromTime(trueTime.Add(testCase.tokenLead)), trueTime); isValid != testCase.isValid || isDue != testCase.isDue {
			t.Errorf("CheckToken = %t, %t, expected %+v", isValid, isDue, testCase)
		}
	}
}

func TestTimestampsThatAreAheadAdvanceAtHalfRate(t *testing.T) {
	clocks := [2]Clock{{last: FromTime(trueTime.Add(time.Hour))}}
	for step := range 201 { // The clocks observe each other, which must not add their advances.
		now, clock := time.Duration(step)*100*time.Millisecond, &clocks[step%2]
		clock.Observe(clocks[1-step%2].Last())
		clock.Advance(now, trueTime.Add(now))
	}
	if advance := clocks[0].Last().Time().Sub(trueTime) - time.Hour; advance != 10*time.Second {
		t.Errorf("the timestamps advance by %v in 20 s, expected 10 s", advance)
	}
}
