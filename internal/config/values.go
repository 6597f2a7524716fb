package config

import (
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Duration is written as in Go ("2s", "1h30m"), or in days ("7d"). It is a struct so
// that a bare number, which would count nanoseconds, is refused.
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if days, ok := strings.CutSuffix(string(text), "d"); ok {
		var n uint64
		n, err = strconv.ParseUint(days, 10, 16)
		d.Duration = time.Duration(n) * day
	} else {
		d.Duration, err = time.ParseDuration(string(text))
	}
	if err != nil {
		return fmt.Errorf(`%q is no duration; write it as "2s", "90m" or "7d"`, text)
	}
	return nil
}

// Level is the least important kind of line that is logged.
type Level slog.Level

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Level) UnmarshalText(text []byte) error {
	if (*slog.Level)(l).UnmarshalText(text) != nil {
		return fmt.Errorf(`%q is no log level; write "debug", "info", "warn" or "error"`, text)
	}
	return nil
}

// Size is a number of bytes, written bare or with a unit ("64MiB", "2GB").
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	digits := strings.TrimRightFunc(string(text), unicode.IsLetter)
	unit := map[string]int64{
		"": 1, "B": 1, "KB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12,
		"K": 1 << 10, "M": 1 << 20, "G": 1 << 30, "T": 1 << 40,
		"KIB": 1 << 10, "MIB": 1 << 20, "GIB": 1 << 30, "TIB": 1 << 40,
	}[strings.ToUpper(string(text[len(digits):]))]
	n, err := strconv.ParseInt(strings.TrimSpace(digits), 10, 64)
	if err != nil || n < 0 || unit == 0 || n > math.MaxInt64/unit {
		return fmt.Errorf(`%q is no size; write it as "64MiB" or "2GB"`, text)
	}
	*s = Size(n * unit)
	return nil
}

// String uses the largest unit that is exact.
func (s Size) String() string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for s != 0 && s%1024 == 0 && len(units) > 1 {
		s, units = s/1024, units[1:]
	}
	return fmt.Sprintf("%d%s", int64(s), units[0])
}

// Network is an address ("10.0.0.7") or a range of them ("10.0.0.0/8").
type Network struct{ netip.Prefix }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Network) UnmarshalText(text []byte) (err error) {
	if ip, err := netip.ParseAddr(string(text)); err == nil {
		n.Prefix = netip.PrefixFrom(ip, ip.BitLen())
		return nil
	}
	if n.Prefix, err = netip.ParsePrefix(string(text)); err != nil {
		return fmt.Errorf(`%q is no network; write it as "10.0.0.7" or "10.0.0.0/8"`, text)
	}
	return nil
}

// Networks is a set of addresses.
type Networks []Network

// Everyone returns the set of all addresses.
func Everyone() Networks {
	return Networks{{netip.MustParsePrefix("0.0.0.0/0")}, {netip.MustParsePrefix("::/0")}}
}

// Contains reports whether any of the networks holds the address.
func (ns Networks) Contains(ip netip.Addr) bool {
	for _, n := range ns {
		if n.Contains(ip) {
			return true
		}
	}
	return false
}
