package clients

import (
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// A STORE of over 64 messages is logged as ranges, and kept in pages. Most tests' folders are too small for that.

// marked is an account whose messages are changed by the hundred, and what they should then have.
type marked struct {
	t     *testing.T
	p     *pair.Pair
	mail  map[int]*markedMail // by subject
	cache folder              // a QRESYNC client's, of INBOX
}

type markedMail struct {
	folder string
	flags  map[string]bool
}

const markedMessages = 600 // three pages

func newMarked(t *testing.T, p *pair.Pair) *marked {
	m, s := &marked{t: t, p: p, mail: map[int]*markedMail{}}, login(t, p.A, user)
	defer s.Close()
	var letters []any
	for i := range markedMessages {
		letters, m.mail[i] = append(letters, string(letter(strconv.Itoa(i)))), &markedMail{"INBOX", map[string]bool{}}
	}
	must.Get(s.DoWith("APPEND INBOX", letters...))(t)
	awaitSafe(t, p)
	m.cache = converged(t, p, user)["INBOX"]
	return m
}

// in opens INBOX on a side, and returns the UIDs there of the messages from first up to end.
func (m *marked) in(side *pair.Server, first, end int) (_ session, uids string) {
	s := login(m.t, side, user)
	var list []string
	for uid, shown := range must.Get(look(s.IMAP, "INBOX"))(m.t).Mail {
		if i, _ := strconv.Atoi(shown.Subject); first <= i && i < end {
			list = append(list, fmt.Sprint(uid))
		}
	}
	s.do("SELECT INBOX")
	return s, strings.Join(list, ",")
}

// store takes "+" or "-".
func (m *marked) store(side *pair.Server, first, end int, sign, flag string) {
	m.t.Helper()
	s, uids := m.in(side, first, end)
	defer s.Close()
	s.do("UID STORE %s %sFLAGS.SILENT (%s)", uids, sign, flag)
	for i := first; i < end; i++ {
		if delete(m.mail[i].flags, flag); sign == "+" {
			m.mail[i].flags[flag] = true
		}
	}
}

// junk moves messages for a client that has not seen any of them get \Deleted, which stays behind.
func (m *marked) junk(side *pair.Server, first, end int) {
	m.t.Helper()
	s, uids := m.in(side, first, end)
	defer s.Close()
	s.do("UID MOVE %s Junk", uids)
	for i := first; i < end; i++ {
		m.mail[i].folder = "Junk"
		delete(m.mail[i].flags, `\Deleted`)
	}
}

// check holds both sides, their searches and the cache to what is expected.
func (m *marked) check() {
	t := m.t
	t.Helper()
	awaitSafe(t, m.p)
	folders, want := converged(t, m.p, user), map[string][]string{}
	unseen := 0
	for i, mail := range m.mail {
		want[mail.folder] = append(want[mail.folder], strings.Join(slices.Insert(slices.Sorted(maps.Keys(mail.flags)), 0, strconv.Itoa(i)), " "))
		if mail.folder == "INBOX" && !mail.flags[`\Seen`] {
			unseen++
		}
	}
	for name, f := range folders {
		slices.Sort(want[name])
		expect(t, name, f.contents(), want[name]...)
	}
	for _, side := range m.p.Servers() {
		cache := folder{m.cache.Folder, maps.Clone(m.cache.Mail)}
		if resync(t, side, &cache); !reflect.DeepEqual(cache, folders["INBOX"]) {
			t.Fatalf("from side %s the cache has\n%v, and not\n%v", side.Side, cache, folders["INBOX"])
		}
		s := login(t, side, user)
		s.do("EXAMINE INBOX")
		found := s.do("UID SEARCH UNSEEN").Untagged[0].Fields
		if s.Close(); len(found) != unseen {
			t.Fatalf("side %s finds %d unseen, and not %d", side.Side, len(found), unseen)
		}
		must.Succeed(t, side.Verify(t.Context()))
	}
	m.cache = folders["INBOX"]
}

// page leaves pages on both sides, with holes where records have been written since.
func (m *marked) page() {
	m.t.Helper()
	m.store(m.p.A, 0, 500, "+", `\Seen`)
	m.store(m.p.B, 200, 600, "+", `\Flagged`)
	m.store(m.p.B, 100, 300, "-", `\Seen`)
	m.store(m.p.A, 250, 260, "+", "$Todo")
	m.store(m.p.A, 240, 400, "+", `\Answered`)
	m.check()
}

func TestRangesFromBothSidesOfAPartitionMerge(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{})
	m := newMarked(t, p)
	m.page()
	pairtest.Part(t, p)
	m.store(p.A, 0, 200, "+", `\Deleted`)
	m.store(p.A, 300, 600, "+", `\Draft`)
	m.store(p.B, 0, 450, "-", `\Flagged`)
	m.junk(p.B, 100, 350)
	p.A.Kill()
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))
	p.Wire.Heal()
	m.check()
}

func TestRangesOfALostMachineComeFromTheStandIn(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{StandIn: true})
	m := newMarked(t, p)
	m.page()
	pairtest.Part(t, p)
	m.store(p.A, 0, 200, "+", `\Deleted`)
	m.store(p.A, 300, 600, "-", `\Seen`)
	m.junk(p.B, 100, 250)
	p.A.Kill()
	must.Succeed(t, p.A.Wipe())
	must.Succeed(t, p.A.WipeStandIn())
	must.Succeed(t, os.RemoveAll(p.A.Witness))
	p.Wire.Heal()
	must.Succeed(t, p.A.Start())
	m.check()
}

// A side that goes back to the last release does so on an empty disk.
func TestPagedFoldersAgreeWithTheLastRelease(t *testing.T) {
	t.Parallel()
	old := pairtest.LastRelease(t)
	p := pairtest.Start(t, pair.Options{Program: old})
	m := newMarked(t, p)
	restart := func(s *pair.Server, program string, wipe bool) {
		t.Helper()
		if must.Succeed(t, s.Stop()); wipe {
			must.Succeed(t, s.Wipe())
		}
		s.Program = program
		must.Succeed(t, s.Start())
		must.Succeed(t, s.WaitReady(t.Context()))
	}
	restart(p.A, pairtest.Program(t), false)
	m.store(p.A, 0, 100, "+", `\Draft`)
	m.check()
	restart(p.B, pairtest.Program(t), false)
	m.check()
	m.page()

	pairtest.Part(t, p)
	m.store(p.A, 50, 550, "-", `\Draft`)
	m.store(p.A, 0, 100, "+", `\Deleted`)
	restart(p.B, old, true)
	p.Wire.Heal()
	m.check()
	m.store(p.B, 150, 450, "+", `\Seen`)
	m.store(p.A, 300, 600, "-", `\Flagged`)
	m.junk(p.B, 400, 500)
	m.check()
	restart(p.A, pairtest.Program(t), true)
	m.check()
}

// The entries of a page share one list of flags, and a restore takes \Deleted from each.
func TestARestoreKeepsFlagsThatAreInPages(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, stayLinked), t.TempDir()
	m := newMarked(t, p)
	m.page()
	m.store(p.B, 0, markedMessages, "+", `\Deleted`)
	awaitSafe(t, p)
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	s := login(t, p.A, user)
	s.do("SELECT INBOX")
	s.do("CLOSE")
	awaitSafe(t, p)
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", backups, user))(t), fmt.Sprint(markedMessages, " messages restored"))
	for _, mail := range m.mail {
		delete(mail.flags, `\Deleted`)
	}
	m.check()
	raw := must.Get(net.Dial("tcp", p.A.IMAP))(t) // the client would pass over a flag with no name
	defer raw.Close()
	must.Get(fmt.Fprintf(raw, "a LOGIN %s %s\r\nb EXAMINE INBOX\r\nc FETCH 1:* FLAGS\r\nd LOGOUT\r\n", user, pair.Password))(t)
	answers := string(must.Get(io.ReadAll(raw))(t))
	if odd := regexp.MustCompile(`.*(\( | \)|  ).*`).FindString(answers); odd != "" || strings.Count(answers, "FETCH (") != markedMessages {
		t.Fatalf("the flags are incomplete, or one has no name: %q", odd)
	}
	m.store(p.B, 0, 300, "+", `\Deleted`) // which goes singly, after a restore
	m.check()
}

// Their logs have lines without versions, and their heads don't say how late any flag is.
func TestFoldersOfEarlierFormatsTakeRanges(t *testing.T) {
	t.Parallel()
	for format, commit := range map[string]string{"4": pairtest.LastOfFormat4, "5": pairtest.LastOfFormat5} {
		t.Run(format, func(t *testing.T) {
			p := pairtest.Start(t, pair.Options{Program: pairtest.Build(t, commit)})
			m := newMarked(t, p)
			m.store(p.B, 0, 300, "+", `\Draft`)
			awaitSafe(t, p)
			must.Succeed(t, p.B.Stop())
			m.store(p.A, 200, 400, "+", `\Seen`) // a backlog
			must.Succeed(t, p.A.Stop())
			p.A.Program, p.B.Program = pairtest.Program(t), pairtest.Program(t)
			pairtest.Link(t, p)
			m.store(p.B, 100, 600, "-", `\Draft`)
			m.page()
		})
	}
}
