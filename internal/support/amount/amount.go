// Package amount writes amounts for people, in the same way in every command.
package amount

import (
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// Count returns "1 body" or "1,024 bodies".
func Count[N int | int64 | uint32](n N, noun string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(int(n), noun, "")
}

// Size returns "236 MiB".
func Size(bytes int64) string { return humanize.IBytes(uint64(max(0, bytes))) }
