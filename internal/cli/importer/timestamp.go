package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

var (
	errNotTimestamp     = errors.New("expected a date, such as 2024-03-25 or 2024-03-25T14:05:00Z")
	errNumericTimestamp = errors.New("a number is read as a date only if it is a Unix time; format spreadsheet dates as 2024-03-25")
	errAmbiguousDate    = errors.New("the order of day and month is ambiguous; pass --date-order dmy or --date-order mdy")
	errAmbiguousYear    = errors.New("no number is a four-digit year; pass --date-order dmy, mdy, ymd or ydm")

	numericDatePattern = regexp.MustCompile(`^(\d{1,4})[-/.](\d{1,2})[-/.](\d{1,4})(?:(?:T|,? +)(.+))?$`)
	unixTimePattern    = regexp.MustCompile(`^(?:(\d{9,10})(\.\d{1,9})?|(\d{13})(\d{3}|\d{6})?(?:\.0)?)$`)

	// timestampLayouts are the accepted spellings once a numeric date has been rewritten as year-month-day.
	timestampLayouts = func() (layouts []string) {
		for _, date := range []string{"2006-1-2", "2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006", "Mon, 2 Jan 2006"} {
			layouts = append(layouts, date)
			for _, clock := range []string{" 15:04:05", " 15:04", " 3:04:05 PM", " 3:04 PM"} {
				for _, zone := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700"} {
					layouts = append(layouts, date+clock+zone)
				}
			}
		}
		return layouts
	}()
	universalZoneReplacer = strings.NewReplacer(" UTC", "Z", " GMT", "Z")
)

func (f *Format) parseTimestamp(text string) (time.Time, error) {
	if value, err := time.Parse(time.RFC3339, text); err == nil {
		return value, nil
	}
	if plainNumberPattern.MatchString(text) {
		return parseUnixTime(text)
	}
	if hasNonDecimalDigit(text) {
		return time.Time{}, errNotTimestamp
	}
	text = universalZoneReplacer.Replace(strings.ToUpper(norm.NFKC.String(text)))
	if match := numericDatePattern.FindStringSubmatch(text); match != nil {
		date, err := f.reorderDate([3]string(match[1:4]), strings.HasPrefix(text, strings.Join(match[1:4], "-")+"T"))
		if err != nil {
			return time.Time{}, err
		}
		text = strings.TrimSpace(date + " " + match[4])
	}
	return parseWithAnyLayout(text, cmp.Or(f.TimeZone, time.UTC))
}

// layoutHints holds, by a hash of a timestamp's punctuation, the index of a layout that matched
// such a timestamp. Layouts that accept the same text give the same time, so a hint changes no result.
var layoutHints [1021]atomic.Int32

func parseWithAnyLayout(text string, zone *time.Location) (time.Time, error) {
	var hash uint32
	for _, character := range text {
		if !unicode.IsLetter(character) && !unicode.IsDigit(character) {
			hash = hash*131 + uint32(character)
		}
	}
	hint := &layoutHints[hash%uint32(len(layoutHints))]
	layout := timestampLayouts[hint.Load()]
	value, err := time.ParseInLocation(layout, text, time.UTC)
	for index := 0; err != nil && index < len(timestampLayouts); index++ {
		layout = timestampLayouts[index]
		if value, err = time.ParseInLocation(layout, text, time.UTC); err == nil {
			hint.Store(int32(index))
		}
	}
	switch {
	case err != nil:
		return time.Time{}, errNotTimestamp
	case zone == time.UTC || strings.Contains(layout, "Z07"):
		return value, nil
	}
	return resolveLocalTime(value, zone, !strings.Contains(layout, ":"))
}

func parseUnixTime(text string) (time.Time, error) {
	match := unixTimePattern.FindStringSubmatch(text)
	if match == nil {
		return time.Time{}, errNumericTimestamp
	}
	// A group that did not match is empty, and parses as 0.
	seconds, _ := strconv.ParseInt(match[1], 10, 64)
	fraction, _ := time.ParseDuration("0" + match[2] + "s")
	milliseconds, _ := strconv.ParseInt(match[3], 10, 64)
	submilliseconds, _ := time.ParseDuration("0." + match[4] + "ms")
	return time.UnixMilli(seconds*1000 + milliseconds).Add(fraction + submilliseconds), nil
}

// reorderDate returns the three numbers of a date as year-month-day. isISO8601 is set for a timestamp like 2024-03-25T14:05.
func (f *Format) reorderDate(parts [3]string, isISO8601 bool) (string, error) {
	var numbers [3]int
	for index, part := range parts {
		numbers[index], _ = strconv.Atoi(part) // The pattern admits only digits.
	}
	order := f.DateOrder
	switch {
	case len(parts[0]) == 4 && (order != "ydm" || isISO8601):
		order = "ymd"
	case order != "":
	case len(parts[2]) != 4:
		return "", errAmbiguousYear
	case numbers[0] > 12 || numbers[0] == numbers[1]:
		order = "dmy"
	case numbers[1] > 12:
		order = "mdy"
	default:
		return "", errAmbiguousDate
	}
	year := parts[strings.IndexByte(order, 'y')]
	if shortYear, err := time.Parse("06", year); err == nil {
		year = strconv.Itoa(shortYear.Year())
	}
	return fmt.Sprintf("%s-%d-%d", year, numbers[strings.IndexByte(order, 'm')], numbers[strings.IndexByte(order, 'd')]), nil
}
