package offsite

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Checked describes the latest copy of one side.
type Checked struct {
	Side       mailbox.Side
	At         time.Time
	Locked     bool // so only its objects were checked, and not the mail in them
	NoAccounts bool
}

type checker struct {
	*Copy
	moments []*moment
	wants   []*wants

	mu     sync.Mutex
	faults []error
}

// Check reads all that each side's latest point needs. It leaves a note of any damage, for the follower to mend.
func (c *Copy) Check(ctx context.Context) (sides []Checked, _ error) {
	k := &checker{Copy: c}
	needs := map[string]*moment{}
	for _, h := range c.points {
		if len(h) == 0 {
			continue
		}
		m, err := c.read(ctx, h.last(), func(name string) { k.unsound(ctx, name, nil) })
		if isDamage(err) {
			k.faults = append(k.faults, err)
			continue
		} else if err != nil {
			return nil, err
		}
		sides = append(sides, Checked{m.point.side, m.point.at, m.locked(), m.header.NoAccounts})
		k.faults = append(k.faults, m.header.errNoAccountFile(m.point.side))
		if err := k.add(ctx, m, needs); err != nil {
			return nil, err
		}
	}
	err := each(ctx, fewAtOnce, slices.Collect(maps.Keys(needs)), func(ctx context.Context, _ int, name string) error {
		err := k.check(ctx, needs[name], name)
		if isDamage(err) {
			k.unsound(ctx, name, err)
		}
		return unlessDamage(err)
	})
	for i := 0; i < len(k.moments) && err == nil; i++ {
		k.faults = append(k.faults, k.moments[i].lack(ctx, k.wants[i]))
	}
	return sides, errors.Join(append(k.faults, err)...)
}

func (k *checker) add(ctx context.Context, m *moment, needs map[string]*moment) error {
	for name := range m.needs {
		needs[name] = m
	}
	for _, c := range k.catalogs()[keysOf(m.header.Recipients)] {
		if k.sound(c.Name) {
			needs[c.Name] = m
		}
	}
	if m.locked() {
		return nil
	}
	w := new(wants)
	k.moments, k.wants = append(k.moments, m), append(k.wants, w)
	_, accountsErr := m.readAccounts(ctx)
	for _, err := range []error{accountsErr, m.eachUse(ctx, ignorePart, w.add)} { // as a restore would, whatever the headers say
		if unlessDamage(err) != nil {
			return err
		}
		k.faults = append(k.faults, err)
	}
	return nil
}

func (k *checker) check(ctx context.Context, m *moment, name string) error {
	data, err := k.get(ctx, name)
	if err != nil || m.locked() || !strings.HasPrefix(name, packsDir) {
		return err
	}
	pack, err := m.unseal(data)
	if err != nil {
		return err
	}
	return eachRecord(pack, func(id mailbox.ContentID, record []byte) error {
		if !isBodyOf(k.codec, id, record) {
			return damaged(k, name)
		}
		for _, w := range k.wants {
			w.take(id)
		}
		return nil
	})
}

func (k *checker) unsound(ctx context.Context, name string, why error) {
	var err error
	if _, noted := k.objects[damageNoteFor(name)]; !noted {
		err = k.Put(ctx, damageNoteFor(name), nil)
	}
	if err != nil {
		why = errors.Join(why, errors.New("check again with the right to write there, and the follower will copy that again"))
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.faults = append(k.faults, why)
}
