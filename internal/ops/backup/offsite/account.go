package offsite

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
)

// OpenAccount opens one, by its key. If the later point lacks some of the earlier's changes, it has what either had.
func (c *Copy) OpenAccount(ctx context.Context, key string) (*backup.Account, error) {
	m, records, err := c.readAccount(ctx, c.newest(), key)
	if err != nil {
		return nil, err
	}
	defer records.Close()
	then := merge.ReadBackup(records.Account(key))
	if err := records.Err(); err != nil {
		return nil, err
	}
	sources := []*moment{m}
	from, theirs, unread := m.addPeersMail(ctx, key, records, &then)
	switch {
	case isDamage(unread), errors.Is(unread, backup.ErrWrongKey):
		last := m.points[m.point.side.Peer()].last()
		from, unread = m.String(), fmt.Errorf("side %v's last copy, of %s, may have more of the account's mail, but can't be read: %w", last.side, TimeText(last.at), unread)
	case unread != nil:
		return nil, unread
	case theirs != nil && !slices.Equal(theirs.header.Recipients, m.header.Recipients): // each set of keys has its own packs
		sources = append(sources, theirs)
	}
	s, err := newShelf(sources...)
	if err != nil {
		return nil, err
	}
	account := backup.NewAccount(from, key, then, s, s.file.Close)
	account.Unread = unread
	return account, nil
}

// addPeersMail adds what only the other side may have had, which can have been lost long before. It says where the mail
// is then from, and returns that side's moment if it has added any.
func (m *moment) addPeersMail(ctx context.Context, key string, ours store.Assembly, to *merge.Restorable) (from string, _ *moment, _ error) {
	last := m.points[m.point.side.Peer()].last()
	if last.at.IsZero() {
		return m.String(), nil, nil
	}
	h, err := last.header(ctx, m.Target)
	if err != nil {
		return "", nil, err
	}
	if h.Validity != m.header.Validity { // even the key may have been another person's then
		return fmt.Sprintf("%v (side %v's copy is from before the pair was restored: for its mail, give an --at just after %s)", m, last.side, TimeText(last.at)), nil, nil
	}
	peers, theirs, err := m.readAccount(ctx, last, key)
	if err != nil {
		return "", nil, err
	}
	defer theirs.Close()
	heard, err := hasHeardAll(ours, theirs, key)
	if heard || err != nil {
		return m.String(), nil, err
	}
	more := merge.ReadOlderBackup(theirs.Account(key), ours.Account(key))
	addMail(*to, more)
	to.PeersDeleted = more.Deleted
	return fmt.Sprintf("%v, and side %v at %s", m, last.side, TimeText(last.at)), peers, cmp.Or(theirs.Err(), ours.Err())
}

func (c *Copy) readAccount(ctx context.Context, p point, key string) (*moment, store.Assembly, error) {
	m, err := c.unlock(ctx, p)
	if err != nil {
		return nil, store.Assembly{}, err
	}
	records, err := store.AssembleAccount(key, m.filler(ctx))
	return m, records, err
}

// addMail adds the messages of another copy, hidden or not, whose bytes are in none of the first's. It takes the later of each script.
func addMail(to, more merge.Restorable) {
	has := map[mailbox.ContentID]bool{}
	for i := range to.Parcel.Folders {
		f := &to.Parcel.Folders[i]
		f.Entries = slices.Concat(f.Entries, to.Hidden[f.ID])
		for _, e := range f.Entries {
			has[e.Content] = true
		}
	}
	clear(to.Hidden) // as two folders may now have one id
	for _, f := range more.Parcel.Folders {
		f.Entries = slices.DeleteFunc(slices.Concat(f.Entries, more.Hidden[f.ID]), func(e mailbox.Entry) bool { return has[e.Content] })
		to.Parcel.Folders = append(to.Parcel.Folders, f)
	}
	for _, theirs := range more.Parcel.Scripts {
		i := slices.IndexFunc(to.Parcel.Scripts, func(ours mailbox.Note) bool { return ours.NoteKey == theirs.NoteKey })
		if i < 0 {
			to.Parcel.Scripts = append(to.Parcel.Scripts, theirs)
		} else if theirs.Changed > to.Parcel.Scripts[i].Changed {
			to.Parcel.Scripts[i] = theirs
		}
	}
	slices.SortStableFunc(to.Parcel.Scripts, func(x, y mailbox.Note) int { return cmp.Compare(x.Kind, y.Kind) }) // the choice comes last
}

// A shelf holds the records that have been fetched for an account. They may be too many
// for memory, so they are in a file without a name, under a key that is only in memory.
type shelf struct {
	*Copy
	sources []*moment
	file    *os.File
	key     cipher.Block

	mu      sync.Mutex
	size    int64
	records map[shortID]*io.SectionReader
}

func newShelf(sources ...*moment) (*shelf, error) {
	file, err := os.CreateTemp("", "twinbox")
	if err != nil {
		return nil, err
	}
	secret := make([]byte, 32)
	rand.Read(secret)
	key, _ := aes.NewCipher(secret) // the length is right
	return &shelf{Copy: sources[0].Copy, sources: sources, file: file, key: key, records: map[shortID]*io.SectionReader{}}, os.Remove(file.Name())
}

// Fetch implements backup.Fetcher.
func (s *shelf) Fetch(ctx context.Context, ids []mailbox.ContentID) error {
	wanted := wants{ids: map[shortID]wish{}}
	for _, id := range ids {
		wanted.ids[short(id)] = forAMessage
	}
	keep := func(id mailbox.ContentID, record []byte) error {
		if !wanted.take(id) {
			return nil
		}
		return s.put(short(id), record)
	}
	for _, m := range s.sources {
		if err := m.fetch(ctx, &wanted, keep); err != nil || len(wanted.ids) == 0 {
			return err
		}
	}
	return nil
}

func (m *moment) fetch(ctx context.Context, wanted *wants, keep func(mailbox.ContentID, []byte) error) error {
	x, err := m.index(ctx)
	if err != nil {
		return err
	}
	if err := m.pick(ctx, x, wanted, keep); err != nil || len(wanted.ids) == 0 {
		return err
	}
	unlisted := maps.Clone(m.needs) // a catalog may be damaged
	for _, pack := range x.packs {
		delete(unlisted, pack.name)
	}
	return m.eachPack(ctx, unlisted, func(pack []byte) error { return eachRecord(pack, keep) })
}

func (s *shelf) crypt(id shortID, record []byte) []byte {
	cipher.NewCTR(s.key, id[:]).XORKeyStream(record, record)
	return record
}

func (s *shelf) put(id shortID, record []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.file.WriteAt(s.crypt(id, record), s.size)
	s.records[id], s.size = io.NewSectionReader(s.file, s.size, int64(n)), s.size+int64(n)
	return err
}

func (s *shelf) record(id mailbox.ContentID) ([]byte, error) {
	at := s.records[short(id)]
	if at == nil {
		return nil, body.ErrMissing
	}
	record := make([]byte, at.Size())
	err := segment.ReadFull(at, record, 0)
	return s.crypt(short(id), record), err
}

// Lacks implements backup.Bodies.
func (s *shelf) Lacks(id mailbox.ContentID) (bool, error) {
	record, err := s.record(id)
	return err != nil || !isBodyOf(s.codec, id, record), nil
}

// Read implements backup.Bodies.
func (s *shelf) Read(id mailbox.ContentID) (backend.Reader, error) {
	record, err := s.record(id)
	if err != nil {
		return nil, err
	}
	r, err := s.codec.Parse(id, record)
	return released{r}, err
}

type released struct{ *segment.Reader }

func (r released) Close() error {
	r.Release()
	return nil
}
