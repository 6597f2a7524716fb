package userdb

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Anybody can make addresses up, so both sets are bounded. One that drops out waits for the database again.
const (
	maxDenials    = 100_000
	maxUnanswered = 10_000
)

// denials are the addresses with a "+" of which the database has said that they are nobody's. See journal/plus-addresses.md.
// The zero value keeps them only in memory.
type denials struct {
	mu         sync.Mutex
	order      []uint64        // hashes, the oldest first, as in the file
	all        map[uint64]bool // true if it has been denied again since the last thinning
	unanswered map[string]bool // addresses for the next listing to answer
	path       string
	unsaved    bool
	log        *slog.Logger
}

// KeepDenials has them outlast a restart, in a file. Call it before any question.
func (db *DB) KeepDenials(path string) {
	d := &db.denied
	d.path, d.log, d.all = path, db.log, map[uint64]bool{}
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.report(err)
	}
	for ; len(stored) >= 8; stored = stored[8:] {
		hash := binary.BigEndian.Uint64(stored)
		d.order, d.all[hash] = append(d.order, hash), false
	}
	d.unsaved = d.unsaved || len(stored) > 0 // a crash has cut it short
}

func (d *denials) has(address string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, found := d.all[xxhash.Sum64String(address)]
	return found
}

func (d *denials) add(address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	hash := xxhash.Sum64String(address)
	_, found := d.all[hash]
	if d.all == nil {
		d.all = map[uint64]bool{}
	}
	if d.all[hash] = found; found {
		return
	}
	d.order = append(d.order, hash)
	if len(d.order) > maxDenials {
		d.thin()
	}
	if d.unsaved {
		d.save()
	} else if d.path != "" {
		d.report(appendTo(d.path, binary.BigEndian.AppendUint64(nil, hash)))
	}
}

// appendTo doesn't sync: a denial that is lost only defers mail.
func appendTo(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// thin keeps half: those that have had mail again, and then the newest.
func (d *denials) thin() {
	var once, again []uint64
	for _, hash := range d.order {
		if d.all[hash] {
			again = append(again, hash)
		} else {
			once = append(once, hash)
		}
	}
	d.order, d.all, d.unsaved = slices.Concat(once, again)[len(d.order)-maxDenials/2:], map[uint64]bool{}, true
	for _, hash := range d.order {
		d.all[hash] = false
	}
}

// withdraw is for addresses that the database has now.
func (d *denials) withdraw(addresses ...string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, address := range addresses {
		delete(d.all, xxhash.Sum64String(address))
	}
	if len(d.all) < len(d.order) {
		d.order = slices.DeleteFunc(d.order, func(hash uint64) bool { _, found := d.all[hash]; return !found })
		d.save()
	}
}

func (d *denials) save() {
	if d.path == "" {
		return
	}
	var stored []byte
	for _, hash := range d.order {
		stored = binary.BigEndian.AppendUint64(stored, hash)
	}
	err := auth.Replace(d.path, string(stored), nil)
	if err != nil { // the old file may have one that has been withdrawn
		_ = os.Remove(d.path)
	}
	d.report(err)
}

func (d *denials) report(err error) {
	if err != nil && !d.unsaved {
		d.log.Warn("can't keep the list of the addresses with a + that are no account's, so after a restart their mail needs the database", "error", err)
	}
	d.unsaved = err != nil
}

func (d *denials) noteUnanswered(address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unanswered == nil {
		d.unanswered = map[string]bool{}
	}
	if len(d.unanswered) < maxUnanswered {
		d.unanswered[address] = true
	}
}

// beforeListing returns what must hear that listing's answer. A listing has more time than a question, so beside a database
// that is only slow it denies an address before the MTA tries again. It can't speak for one that came after it began.
func (d *denials) beforeListing() func(Answer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	asked := slices.Collect(maps.Keys(d.unanswered))
	return func(a Answer) {
		listed := Plussed(a.Accounts)
		for _, lead := range a.Leads {
			listed[lead.Alias] = true
		}
		d.withdraw(slices.Collect(maps.Keys(listed))...)
		for _, address := range asked {
			if !listed[address] {
				d.add(address)
			}
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, address := range asked {
			delete(d.unanswered, address)
		}
	}
}
