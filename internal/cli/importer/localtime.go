package importer

import (
	"fmt"
	"time"
)

// resolveLocalTime returns the instant at which the clocks of zone show wallTime, which is given in UTC.
// A date without a time is its first instant, even if the clocks change at midnight.
func resolveLocalTime(wallTime time.Time, zone *time.Location, isDateOnly bool) (time.Time, error) {
	var candidates [2]time.Time // With the offsets of the day before and of the day after.
	var isValid [2]bool
	for index, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallTime.Add(distance).In(zone).Zone()
		candidates[index] = wallTime.Add(-time.Duration(offset) * time.Second).In(zone)
		_, actualOffset := candidates[index].Zone()
		isValid[index] = actualOffset == offset
	}
	problem := "does not exist"
	switch {
	case isValid[1] && !isValid[0]:
		return candidates[1], nil
	case isDateOnly, isValid[0] && (!isValid[1] || candidates[0].Equal(candidates[1])):
		return candidates[0], nil
	case isValid[0]:
		problem = "occurs twice"
	}
	return time.Time{}, fmt.Errorf("the time %s in --time-zone %s, whose clocks change then; append its offset, %s or %s",
		problem, zone, wallTime.Add(-24*time.Hour).In(zone).Format("-07:00"), wallTime.Add(24*time.Hour).In(zone).Format("-07:00"))
}
