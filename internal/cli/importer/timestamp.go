package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"
)

var (
	errNotTimestamp     = errors.New("expected a date, such as 2024-03-25 or 2024-03-25T14:05:00Z")
	errNumericTimestamp = errors.New("a number is read as a date only if it is a Unix time; format spreadsheet dates as 2024-03-25")

	unixTimePattern = regexp.MustCompile(`^(?:(\d{9,10})(\.\d{1,9})?|(\d{13})(\d{3}|\d{6})?(?:\.0)?)$`)
	// absentTimePattern matches what programs write for an event that has not occurred.
	absentTimePattern = regexp.MustCompile(`^(?i:0(?:\.0+)?|-1|false|0000-00-00(?:[ T]00:00:00Z?)?)$`)
	// dotNETPattern matches Unix milliseconds as .NET's serializers write them. The offset does not change the instant.
	dotNETPattern = regexp.MustCompile(`^/Date\((\d{13})(?:[+-]\d{4})?\)/$`)
	// compactPattern matches ISO 8601's basic format.
	compactPattern = regexp.MustCompile(`^((?:19|20)\d\d)(\d\d)(\d\d)(?:[T _]?(\d\d)(\d\d)(\d\d)(\D.*)?)?$`)
	clockPattern   = regexp.MustCompile(`(?:^|[ T:,])(\d{1,2})(?::(\d\d)(?::(\d\d)(?:[.,](\d+))?)? ?([AP]M)?| ?([AP]M))`)
	offsetPattern  = regexp.MustCompile(`(?: |GMT|UTC)([+-])(\d\d?)(?::?(\d\d))?\b`)

	// respellings rewrite the notations of single programs. Each applies only to text that contains its marker.
	respellings = []struct {
		marker      string
		pattern     *regexp.Regexp
		replacement string
	}{
		{"[", regexp.MustCompile(`^\[(.*)\]$`), "$1"},                                             // Apache's logs.
		{"[", regexp.MustCompile(`(Z|[+-]\d\d:\d\d)\[[\w/+-]+\]$`), "$1"},                         // Java's ZonedDateTime.
		{"(", regexp.MustCompile(`([+-]\d{4}) \([^()]+\)$`), "$1"},                                // JavaScript, and mail headers.
		{".", regexp.MustCompile(`(\d)[ -](\d\d?)\.(\d\d)\.(\d\d)\b`), "$1 $2:$3:$4"},             // Oracle and Db2.
		{"_", regexp.MustCompile(`_(\d\d)[:-](\d\d)[:-](\d\d)`), " $1:$2:$3"},                     // File names.
		{"M", regexp.MustCompile(`(:\d\d:\d\d):(\d{3} ?[AP]M)`), "$1.$2"},                         // SQL Server.
		{" ", regexp.MustCompile(`( [+-]\d{4}) (?:[+-]\d{2,4}|[A-Z]+)(?: M=[+-][\d.]+)?$`), "$1"}, // Go.
		{":", regexp.MustCompile(`^(\d{4}):(\d\d):(\d\d) `), "$1-$2-$3 "},                         // Exif.
	}
	symbolReplacer = strings.NewReplacer("A.M.", "AM", "P.M.", "PM", "年", "-", "月", "-", "日", " ", "년", "-", "월", "-", "일", " ", "−", "-", "·", " ")
)

// isAbsentTime reports whether text stands for no value in a column of timestamps.
func isAbsentTime(text string) bool { return absentTimePattern.MatchString(text) }

// parseTimestamp cuts the clock, the offset and the words out of text, in whatever order it has them, and reads the rest as a date.
func (f *Format) parseTimestamp(text string) (time.Time, error) {
	if value, err := time.Parse(time.RFC3339, text); err == nil {
		return value, nil
	}
	if match := compactPattern.FindStringSubmatch(text); match != nil {
		text = strings.Join(match[1:4], "-")
		if match[4] != "" {
			text += "T" + strings.Join(match[4:7], ":") + match[7]
		}
	} else if plainNumberPattern.MatchString(text) {
		return parseUnixTime(text)
	} else if match := dotNETPattern.FindStringSubmatch(text); match != nil {
		return parseUnixTime(match[1])
	}
	text, namedZone := cutZoneName(text)
	if hasNonDecimalDigit(text) {
		return time.Time{}, errNotTimestamp
	}
	text = symbolReplacer.Replace(strings.ToUpper(norm.NFKC.String(text)))
	for _, respelling := range respellings {
		if strings.Contains(text, respelling.marker) {
			text = respelling.pattern.ReplaceAllString(text, respelling.replacement)
		}
	}
	var offset []string
	text, clock := cutMatch(text, clockPattern)
	if clock != nil {
		text, offset = cutMatch(text, offsetPattern)
	}
	text, words, err := cutDateWords(text)
	if err != nil {
		return time.Time{}, err
	}
	date, err := f.parseDate(text, words, clock != nil && clock[0][0] == 'T')
	if err != nil {
		return time.Time{}, err
	}
	timeOfDay, err := parseClock(clock)
	switch wallTime, zone := date.Add(timeOfDay), cmp.Or(namedZone, f.TimeZone, time.UTC); {
	case err != nil:
		return time.Time{}, err
	case offset != nil:
		return subtractOffset(wallTime, offset)
	case words.zone != "":
		return resolveZoneAbbreviation(wallTime, words.zone, zone)
	default:
		return resolveLocalTime(wallTime, zone, clock == nil)
	}
}

// cutMatch replaces the first match of pattern by a space, and returns its groups, or nil.
func cutMatch(text string, pattern *regexp.Regexp) (rest string, groups []string) {
	if groups = pattern.FindStringSubmatch(text); groups != nil {
		text = strings.Replace(text, groups[0], " ", 1)
	}
	return text, groups
}

// parseDigits returns 0 for a group that did not match.
func parseDigits(digits string) int {
	number, _ := strconv.Atoi(digits)
	return number
}

// parseClock takes the groups of clockPattern, or nil for midnight.
func parseClock(groups []string) (time.Duration, error) {
	if groups == nil {
		return 0, nil
	}
	hour, minute, second, meridiem := parseDigits(groups[1]), parseDigits(groups[2]), parseDigits(groups[3]), groups[5]+groups[6]
	if hour > 23 || minute > 59 || second > 59 {
		return 0, errNotTimestamp
	}
	if meridiem != "" {
		if hour > 12 {
			return 0, errNotTimestamp
		}
		if hour %= 12; meridiem == "PM" {
			hour += 12
		}
	}
	nanoseconds := parseDigits((groups[4] + "000000000")[:9])
	return time.Duration(3600*hour+60*minute+second)*time.Second + time.Duration(nanoseconds), nil
}

// subtractOffset takes the groups of offsetPattern.
func subtractOffset(wallTime time.Time, groups []string) (time.Time, error) {
	hours, minutes := parseDigits(groups[2]), parseDigits(groups[3])
	offset, err := time.ParseDuration(fmt.Sprintf("%s%dh%dm", groups[1], hours, minutes))
	if err != nil || hours > 23 || minutes > 59 {
		return time.Time{}, errNotTimestamp
	}
	return wallTime.Add(-offset), nil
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
