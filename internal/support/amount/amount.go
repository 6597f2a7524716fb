// Package amount writes amounts for people, in the same way in every command.
package amount

import (
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// Count returns "1 body" or "1,024 bodies".
func Count[N int | int64 | uint32](n N, noun string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(int(n), noun, "")
}

// Size returns "236 MiB".
func Size(bytes int64) string { return humanize.IBytes(uint64(max(0, bytes))) }

// Some names the first few of n things: "ann, bob and 3 more accounts". Without names it is Count.
func Some(names []string, n int, noun string) string {
	switch text := strings.Join(names, ", "); len(names) {
	case 0:
		return Count(n, noun)
	case n:
		return text
	default:
		return text + " and " + Count(n-len(names), "more "+noun)
	}
}
