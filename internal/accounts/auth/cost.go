package auth

import (
	"errors"
	"strconv"
	"strings"
)

// A hash names its own cost, some users may write their own hash, and one that has begun can't be stopped.
// Each limit is a few seconds of one core, and at least the strongest preset of the usual libraries.
const (
	maxArgon2KiB      = 1 << 20
	maxArgon2Work     = 4 << 20 // KiB times passes
	maxArgon2Passes   = 1000
	maxArgon2Lanes    = 255
	maxBcryptCost     = 16
	maxSHACryptRounds = 2_000_000
	maxRounds         = 10_000_000 // of PBKDF2
)

// ErrTooCostly is for a hash that is over those limits. No password matches it.
var ErrTooCostly = errors.New("a password hash that needs too much memory or time: set a new password, or see docs/configuration.md for the limits")

// CostAdvice returns what status says of a stored password that is over the limits, or "". It is cheap enough for every account.
func CostAdvice(stored string) string {
	if s, data, _ := findScheme(stored); s.parse == nil || !costsTooMuch(data) || !errors.Is(CheckHash(stored), ErrTooCostly) {
		return ""
	}
	return "can't log in with " + ErrTooCostly.Error()
}

// costsTooMuch reads the parameters of a hash, which comes without its scheme.
func costsTooMuch(data string) bool {
	if !strings.HasPrefix(data, "$") { // SCRAM's
		return numberAfter(data, "") > maxRounds
	}
	switch id, rest, _ := strings.Cut(data[1:], "$"); {
	case strings.HasPrefix(id, "argon2"):
		kiB, passes := numberAfter(rest, "m="), numberAfter(rest, "t=")
		return kiB > maxArgon2KiB || passes > maxArgon2Passes || kiB*passes > maxArgon2Work || numberAfter(rest, "p=") > maxArgon2Lanes
	case id == "bcrypt-sha256":
		return numberAfter(rest, "r=") > maxBcryptCost
	case strings.HasPrefix(id, "2"):
		return numberAfter(rest, "") > maxBcryptCost
	case id == "1" && strings.Count(rest, "$") == 2: // PBKDF2
		return numberAfter(rest, "$") > maxRounds
	case id == "5", id == "6":
		return numberAfter(rest, "rounds=") > maxSHACryptRounds
	}
	return numberAfter(data, "iterations=") > maxSHACryptRounds // Sun's MD5-crypt
}

// numberAfter returns the number that follows a label, or 0. One that is too long counts as the highest.
func numberAfter(text, label string) uint64 {
	_, text, _ = strings.Cut(text, label)
	digits := text[:len(text)-len(strings.TrimLeft(text, "0123456789"))]
	if digits == "" {
		return 0
	}
	n, _ := strconv.ParseUint(digits, 10, 64)
	return n
}
