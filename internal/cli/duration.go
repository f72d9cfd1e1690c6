package cli

import (
	"errors"
	"regexp"
	"strconv"
	"time"

	"github.com/xhit/go-str2duration/v2"
)

const daysPerYear = 365

var (
	yearsPattern   = regexp.MustCompile(`^([0-9]+(?:\.[0-9]+)?)y`)
	minutesPattern = regexp.MustCompile(`min([0-9]|$)`)
	// bareMinutesPattern matches a duration whose unit m could mean months, because no hours precede it and no seconds follow.
	bareMinutesPattern = regexp.MustCompile(`^[^h]*[0-9.]m([0-9.]+[ywdh])*$`)
)

// durationFlag is a non-negative flag value that also accepts min, days, weeks and years, such as 90d.
type durationFlag time.Duration

func (flag *durationFlag) Set(text string) error {
	if match := yearsPattern.FindStringSubmatch(text); match != nil {
		yearCount, _ := strconv.ParseFloat(match[1], 64)
		text = strconv.FormatFloat(yearCount*daysPerYear, 'f', 6, 64) + "d" + text[len(match[0]):]
	}
	duration, err := str2duration.ParseDuration(minutesPattern.ReplaceAllString(text, "m$1"))
	if err != nil || duration < 0 {
		return errors.New("expected a duration with a unit, such as 500ms, 30s, 15min, 4h, 90d or 1y")
	}
	*flag = durationFlag(duration)
	return nil
}

func (flag *durationFlag) String() string {
	if *flag == 0 {
		return "0"
	}
	return str2duration.String(time.Duration(*flag))
}

func (*durationFlag) Type() string { return "duration" }

// retentionFlag is a durationFlag after which data is removed.
type retentionFlag struct{ *durationFlag }

func (flag retentionFlag) Set(text string) error {
	if bareMinutesPattern.MatchString(text) {
		return errors.New("the unit m could mean minutes or months; use min for minutes, d for days, or y for 365 days")
	}
	return flag.durationFlag.Set(text)
}
