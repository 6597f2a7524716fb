package auth

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Anybody can make addresses up, so the set is bounded. One that drops out waits for an answer again.
const maxDenials = 100_000

// Denials are the addresses with a "+" of which a database, or a fleet's directory, has said that they are nobody's. While that is away,
// only they may be taken for an account's detail. See journal/plus-addresses.md. The zero value keeps them only in memory.
type Denials struct {
	mu      sync.Mutex
	order   []uint64        // hashes, the oldest first, as in the file
	all     map[uint64]bool // true if it has been denied again since the last thinning
	path    string
	unsaved bool
	log     *slog.Logger
}

// Keep has them outlast a restart, in a file. Call it first.
func (d *Denials) Keep(path string, log *slog.Logger) {
	d.path, d.log, d.all = path, log, map[uint64]bool{}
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

// Has reports whether the last word on an address was a denial.
func (d *Denials) Has(address string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, found := d.all[xxhash.Sum64String(address)]
	return found
}

// Add notes one.
func (d *Denials) Add(address string) {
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
func (d *Denials) thin() {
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

// Withdraw is for addresses that are somebody's now.
func (d *Denials) Withdraw(addresses ...string) {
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

func (d *Denials) save() {
	if d.path == "" {
		return
	}
	var stored []byte
	for _, hash := range d.order {
		stored = binary.BigEndian.AppendUint64(stored, hash)
	}
	err := Replace(d.path, string(stored), nil)
	if err != nil { // the old file may have one that has been withdrawn
		_ = os.Remove(d.path)
	}
	d.report(err)
}

func (d *Denials) report(err error) {
	if err != nil && !d.unsaved {
		d.log.Warn("can't keep the list of the addresses with a + that are no account's, so after a restart their mail waits while nobody can be asked", "error", err)
	}
	d.unsaved = err != nil
}
