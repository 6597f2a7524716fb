package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	checkPatience = time.Minute
	maxExamples   = 20
)

// A Verdict is what a check has found. Those of several pairs add up.
type Verdict struct {
	Messages, Changes int // acknowledged deliveries; flags and deletions
	// These break a promise. Each side that has lost or doubled something counts. A fork is an account in which the sides differ.
	Lost, Doubled, Wrong, Forks int
	LostMail                    int // the part of Lost that is whole messages
	Examples                    []string
	// These cost clients work.
	Renumbered    int    // messages that have been shown under several UIDs
	NewValidities int    // accounts whose INBOX has had several
	WidestGap     uint32 // between one UID and the next, or UIDNEXT
}

// Add counts another pair's in.
func (v *Verdict) Add(other Verdict) {
	v.Messages, v.Changes = v.Messages+other.Messages, v.Changes+other.Changes
	v.Lost, v.Doubled, v.Wrong, v.Forks = v.Lost+other.Lost, v.Doubled+other.Doubled, v.Wrong+other.Wrong, v.Forks+other.Forks
	v.Renumbered, v.NewValidities = v.Renumbered+other.Renumbered, v.NewValidities+other.NewValidities
	v.LostMail, v.WidestGap = v.LostMail+other.LostMail, max(v.WidestGap, other.WidestGap)
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(v.Examples))]...)
}

// Err returns nil unless a promise was broken.
func (v Verdict) Err() error {
	if v.Lost+v.Doubled+v.Wrong+v.Forks == 0 {
		return nil
	}
	return fmt.Errorf("%d lost (%d of them messages), %d doubled, %d wrong and %d forked, such as:\n%s", v.Lost, v.LostMail, v.Doubled, v.Wrong, v.Forks, strings.Join(v.Examples, "\n"))
}

func (v *Verdict) count(kind *int, format string, args ...any) {
	if *kind++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// A held message is one that a side shows.
type held struct {
	number
	index   uint32
	flagged bool
}

// Check reads every account on both sides, once the load has ended. With bodies, it reads each byte: part the sides first, or one
// may answer from the other's disk. The error is for a side that can't be read.
func (b *Book) Check(sides [2]string, bodies bool) (Verdict, error) {
	var v Verdict
	for i := range b.Accounts {
		a := &b.Accounts[i]
		var copies [2][]held
		for side, address := range sides {
			var gap uint32
			var err error
			if copies[side], gap, err = b.read(a, address, bodies); err != nil {
				return v, fmt.Errorf("reading %s of %s at %s: %w", a.Name, b.Pair, address, err)
			}
			v.WidestGap = max(v.WidestGap, gap)
			v.compare(a, fmt.Sprintf("%s side %c", b.Pair, "ab"[side]), copies[side])
		}
		if !slices.Equal(copies[0], copies[1]) {
			v.count(&v.Forks, "the sides of %s differ in %s, where they have %d and %d messages", b.Pair, a.Name, len(copies[0]), len(copies[1]))
		}
		v.sum(a)
	}
	for _, wrong := range b.Wrong {
		v.count(&v.Wrong, "%s", wrong)
	}
	return v, nil
}

func (b *Book) read(a *Account, address string, bodies bool) (all []held, widestGap uint32, _ error) {
	c, err := client.DialIMAP(address, checkPatience)
	if err != nil {
		return nil, 0, err
	}
	defer c.Close()
	if err := c.Login(a.Name, pair.Password); err != nil {
		return nil, 0, err
	}
	opened, err := c.Do("EXAMINE INBOX")
	if err != nil {
		return nil, 0, err
	}
	folder, items := opened.Folder(), justID
	if bodies {
		items = wholeMessage
	}
	c.Send("UID FETCH 1:* %s", items)
	_, err = c.WaitEach(func(r client.Response) {
		if m := r.Message(); r.Kind == "FETCH" && m.Body != nil {
			n := number{folder.UIDValidity, m.UID}
			if index, ours := b.see(a, address, n, m.Body, bodies); ours {
				all = append(all, held{n, index, slices.Contains(m.Flags, `\Flagged`)})
			}
		}
	})
	slices.SortFunc(all, func(x, y held) int { return cmp.Compare(x.UID, y.UID) })
	var last uint32
	for _, h := range all {
		widestGap, last = max(widestGap, h.UID-last), h.UID
	}
	return all, max(widestGap, max(folder.UIDNext, last)-last), err
}

// compare holds one side's copy of an account to its fates.
func (v *Verdict) compare(a *Account, side string, shown []held) {
	copies := make([][]held, len(a.Fates))
	for _, h := range shown {
		copies[h.index] = append(copies[h.index], h)
	}
	for index, f := range a.Fates {
		switch has := copies[index]; {
		case len(has) > 1:
			v.count(&v.Doubled, "%s has message %d of %s under the UIDs %d and %d", side, index, a.Name, has[0].UID, has[1].UID)
		case len(has) == 0 && (f == delivered || f == flagged):
			v.LostMail++
			v.count(&v.Lost, "%s lacks message %d of %s", side, index, a.Name)
		case len(has) == 1 && f == expunged:
			v.count(&v.Lost, "%s has lost the deletion of message %d of %s", side, index, a.Name)
		case len(has) == 1 && f == flagged && !has[0].flagged:
			v.count(&v.Lost, "%s has lost the flag of message %d of %s", side, index, a.Name)
		}
	}
}

// sum counts what an account's clients have done and seen.
func (v *Verdict) sum(a *Account) {
	for _, f := range a.Fates {
		if f != sent {
			v.Messages++
		}
		if f == flagged || f == expunged {
			v.Changes++
		}
	}
	numbers, validities := map[uint32]int{}, map[uint32]bool{}
	for n, index := range a.Shown {
		if numbers[index]++; numbers[index] == 2 {
			v.Renumbered++
		}
		validities[n.Validity] = true
	}
	if len(validities) > 1 {
		v.NewValidities++
	}
}
