package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	errAmbiguousDate = errors.New("the order of day and month is ambiguous; pass --date-order dmy or --date-order mdy")
	errAmbiguousYear = errors.New("no number is a four-digit year; pass --date-order dmy, mdy, ymd or ydm")

	wordPattern        = regexp.MustCompile(`[A-Z]+`)
	numericDatePattern = regexp.MustCompile(`^(\d{1,4})[-/.] ?(\d{1,2})[-/.] ?(\d{1,4})$`)
	// dayAndYearPattern matches what is left of a date without the name of its month.
	dayAndYearPattern = regexp.MustCompile(`^(\d{1,4})[ ,./'-]+(\d{1,4})$`)

	// yearlessPattern matches a day with an hour, or a range of days, whose second number would otherwise be read as the year.
	yearlessPattern = regexp.MustCompile(`\bAT \d\d?(?:$|\s)|[A-Z]\.? \d\d? ?- ?\d\d?(?:$|\s)|^\d\d? ?- ?\d\d? [A-Z]`)

	fillerWords = []string{"AT", "OF", "ST", "ND", "RD", "TH"}
)

// dateWords holds the words of a timestamp, in upper case.
type dateWords struct {
	month            time.Month // 0 if the month is a number.
	isMonthBeforeDay bool       // The month's name precedes every number.
	weekday          string
	zone             string
}

// isAbbreviation reports whether word is name, or at least its first three letters.
func isAbbreviation(word, name string) bool {
	return len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)])
}

func findMonth(word string) time.Month {
	for month := time.January; month <= time.December; month++ {
		if isAbbreviation(word, month.String()) {
			return month
		}
	}
	return 0
}

func isWeekday(word string) bool {
	for weekday := time.Sunday; weekday <= time.Saturday; weekday++ {
		if isAbbreviation(word, weekday.String()) {
			return true
		}
	}
	return false
}

// cutDateWords returns the numbers of a date with the punctuation between them, and its words.
func cutDateWords(text string) (numbers string, words dateWords, err error) {
	numbers = wordPattern.ReplaceAllStringFunc(text, func(word string) string {
		switch month := findMonth(word); {
		case slices.Contains(fillerWords, word):
		case month != 0 && words.month != 0:
			err = errNotTimestamp
		case month != 0:
			words.month, words.isMonthBeforeDay = month, strings.Index(text, word) < strings.IndexAny(text, "0123456789")
		case isWeekday(word) && words.weekday == "":
			words.weekday = word
		case zoneAbbreviationPattern.MatchString(word) && words.zone == "":
			words.zone = word
		default:
			err = errNotTimestamp
		}
		return " "
	})
	if words.month != 0 && yearlessPattern.MatchString(text) {
		err = errNotTimestamp
	}
	return strings.Trim(numbers, " ,./-"), words, err
}

// parseDate returns midnight in UTC of the date that cutDateWords has split. isISO8601 is set for a timestamp like 2024-03-25T14:05.
func (f *Format) parseDate(numbers string, words dateWords, isISO8601 bool) (time.Time, error) {
	year, month, day := "", words.month, ""
	if match := numericDatePattern.FindStringSubmatch(numbers); match != nil && month == 0 {
		parts := [3]string(match[1:])
		order, err := f.chooseDateOrder(parts, isISO8601 && strings.Count(numbers, "-") == 2)
		if err != nil {
			return time.Time{}, err
		}
		year, month, day = parts[strings.IndexByte(order, 'y')], time.Month(parseDigits(parts[strings.IndexByte(order, 'm')])), parts[strings.IndexByte(order, 'd')]
	} else if match := dayAndYearPattern.FindStringSubmatch(numbers); match != nil && month != 0 {
		// No program writes 25-Sep-21 with the year first by default, so only --date-order or the number itself says so.
		isYearFirstByFlag := strings.HasPrefix(f.DateOrder, "y") && len(match[2]) <= 2 && !words.isMonthBeforeDay
		if day, year = match[1], match[2]; isYearFirstByFlag || parseDigits(day) > 31 && !words.isMonthBeforeDay {
			day, year = year, day
		}
	}
	layout := "2006-1-2"
	if len(year) == 2 {
		layout = "06-1-2"
	}
	date, err := time.Parse(layout, fmt.Sprintf("%s-%d-%d", year, month, parseDigits(day)))
	switch {
	case err != nil:
		return time.Time{}, errNotTimestamp
	case words.weekday != "" && !isAbbreviation(words.weekday, date.Weekday().String()):
		return time.Time{}, fmt.Errorf("its weekday does not match its date: %s is a %s", date.Format(time.DateOnly), date.Weekday())
	}
	return date, nil
}

// chooseDateOrder returns the order of a date's three numbers, such as "dmy".
func (f *Format) chooseDateOrder(parts [3]string, isISO8601 bool) (string, error) {
	switch first, second := parseDigits(parts[0]), parseDigits(parts[1]); {
	case len(parts[0]) == 4 && (f.DateOrder != "ydm" || isISO8601):
		return "ymd", nil
	case f.DateOrder != "":
		return f.DateOrder, nil
	case len(parts[2]) != 4:
		return "", errAmbiguousYear
	case first > 12 || first == second:
		return "dmy", nil
	case second > 12:
		return "mdy", nil
	default:
		return "", errAmbiguousDate
	}
}
