package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"
)

var zoneAbbreviationPattern = regexp.MustCompile(`^(?:Z|UTC?|MSK|[A-Z]{2,3}T)$`)

// offsetHoursByAbbreviation omits the abbreviations that several populous zones share, such as CST, IST and BST.
var offsetHoursByAbbreviation = map[string]time.Duration{
	"Z": 0, "UT": 0, "UTC": 0, "GMT": 0, "EST": -5, "EDT": -4, "CDT": -5, "MST": -7, "MDT": -6, "PST": -8, "PDT": -7, "AKST": -9, "AKDT": -8, "HST": -10,
	"WET": 0, "WEST": 1, "CET": 1, "CEST": 2, "EET": 2, "EEST": 3, "MSK": 3, "HKT": 8, "SGT": 8, "JST": 9, "KST": 9, "AEST": 10, "AEDT": 11, "NZST": 12, "NZDT": 13,
}

// resolveZoneAbbreviation returns the instant of wallTime, which is given in UTC. The meaning of abbreviation in zone takes precedence.
func resolveZoneAbbreviation(wallTime time.Time, abbreviation string, zone *time.Location) (time.Time, error) {
	for _, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		if name, offset := wallTime.Add(distance).In(zone).Zone(); name == abbreviation {
			return wallTime.Add(-time.Duration(offset) * time.Second), nil
		}
	}
	if hours, isKnown := offsetHoursByAbbreviation[abbreviation]; isKnown {
		return wallTime.Add(-hours * time.Hour), nil
	}
	return time.Time{}, fmt.Errorf("%s %w; pass the --time-zone that uses it, such as America/Chicago for CST", abbreviation, errAmbiguousZone)
}

var (
	zoneNamePattern = regexp.MustCompile(`^[A-Z][a-z]+/[A-Z][\w/+-]+$`)
	zonesByName     sync.Map // Of *time.Location. It holds only names that exist.
)

// cutZoneName removes a last word like Europe/Berlin, and returns that zone, or nil.
func cutZoneName(text string) (rest string, _ *time.Location) {
	index := strings.LastIndexByte(text, ' ')
	name := text[index+1:]
	if index < 0 || !zoneNamePattern.MatchString(name) {
		return text, nil
	}
	if zone, isLoaded := zonesByName.Load(name); isLoaded {
		return text[:index], zone.(*time.Location)
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		return text, nil
	}
	zonesByName.Store(name, zone)
	return text[:index], zone
}

var errAmbiguousZone = errors.New("does not identify one time zone")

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
