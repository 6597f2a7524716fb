package auth

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// An account has a key that never changes. Its mail, its home side, the identities of its deliveries and
// its rights follow the key, so whoever is given its name later gets none of them.
//
// No key is random, since sides that are apart must agree. A name's first key is the name itself,
// and a command gives each later owner the name and a higher generation: ann@x, ann@x*1, ann@x*2.
// Where each side asks a database that has stable ids, a first key has the id's hash too (ann@x*0*5feceb66ffc86f38),
// so that a side which has missed the first owner altogether doesn't give the second the same. A rename keeps the key.
// Only this file knows that. To everything else a key is a string without NUL.
const generationMark = "*" // no name has one

// Key returns the account's key.
func (a Account) Key() string { return cmp.Or(a.AssignedKey, a.Name) }

// KeyOf returns the key of a generation of a name's owners. The first is 0.
func KeyOf(name string, generation int) string {
	if generation == 0 {
		return name
	}
	return name + generationMark + strconv.Itoa(generation)
}

// HashID returns the short form of a database's id, which may be any bytes.
func HashID(id string) string {
	if id == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:8])
}

// FirstKey returns the key of a name's first owner, whose hashed id may be "".
func FirstKey(name, id string) string {
	if id == "" {
		return name
	}
	return name + idMark + id
}

const idMark = generationMark + "0" + generationMark

// IDIn returns the hashed id that a key was made with, or "".
func IDIn(key string) string {
	_, id, _ := strings.Cut(key, idMark)
	return id
}

// Renamer is a Source whose accounts may have been renamed.
type Renamer interface {
	// NameNow is NameOf, but for any rename.
	NameNow(key string) string
}

// NameOf returns the name that a key was made for.
func NameOf(key string) string {
	name, _, _ := strings.Cut(key, generationMark)
	return name
}

// MemberNames returns the names of a shared mailbox's members.
func (r Record) MemberNames() (names []string) {
	for _, key := range r.Members {
		names = append(names, NameOf(key))
	}
	return names
}

// Generation returns that of a key.
func Generation(key string) int {
	_, digits, later := strings.Cut(key, generationMark)
	if !later {
		return 0
	}
	digits, _, _ = strings.Cut(digits, generationMark)
	generation, _ := strconv.Atoi(digits)
	return max(generation, 0)
}

func checkKey(key string) error {
	if KeyOf(NameOf(key), Generation(key)) != key && FirstKey(NameOf(key), IDIn(key)) != key {
		return fmt.Errorf("%q is not a key that `twinbox account add` has made", key)
	}
	return checkName(NameOf(key))
}

// Each generation's UIDVALIDITYs begin a step above the last one's. There is room for so many steps above the time of day.
const (
	validityStep  = 1 << 20
	validitySteps = 1 << 11
)

// SafeGeneration is for a name whose earlier owners may be unknown. No lone pair gets so far, as that would
// take thousands of owners of one name, and its UIDVALIDITYs are above those of a name's first 64.
const SafeGeneration = 2*validitySteps + 64

// ValidityOffset returns how far above its pair's first UIDVALIDITY those of an account begin.
func ValidityOffset(key string) uint32 { return uint32(Generation(key)%validitySteps) * validityStep }

// GenerationAbove returns the first generation after a key's whose UIDVALIDITYs begin above highest,
// on a pair whose own begin at base. If there is no room for that they are at least others.
func GenerationAbove(key string, highest, base uint32) int {
	next, above := Generation(key)+1, int((max(highest, base)-base)/validityStep)+1
	if above >= validitySteps || uint64(base)+uint64(above+1)*validityStep > math.MaxUint32 {
		return next
	}
	return max(next, next-next%validitySteps+above)
}
