package listen

import (
	"net/netip"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/support/openfiles"
)

func TestAllProtocolsStrangersAreCountedTogether(t *testing.T) {
	imap, pop3, all := NewStrangers(10), NewStrangers(10), NewSubset(1)
	if imap.within != everyStranger {
		t.Fatal("they are not counted together")
	}
	imap.within, pop3.within = all, all
	var evicted string
	add := func(to *Strangers, from string) func() {
		return to.Add(netip.MustParseAddr(from), never, func() { evicted += from })
	}
	add(imap, "192.0.2.1")
	add(pop3, "192.0.2.2")()
	add(pop3, "192.0.2.3")
	if add(pop3, "192.0.2.4"); evicted != "192.0.2.1" {
		t.Errorf("%q had to go", evicted)
	}
}

func never() bool { return false }

// Bug N20.
func TestThoseWhoWaitForTheServerAreNotPushedOut(t *testing.T) {
	// Each letter is a connection, from the address that it stands for. Capitals are owed.
	for arrivals, want := range map[string]int{"ABcde": 2, "ABCDe": 4, "AAABc": 2, "AAAa": 3, "AaAa": 1} {
		s := NewSubset(3)
		s.total = 4
		var evicted []int
		for i, letter := range []byte(arrivals) {
			s.Add(netip.AddrFrom4([4]byte{10, 0, 0, letter | 0x20}), func() bool { return letter < 'a' }, func() { evicted = append(evicted, i) })
		}
		if len(evicted) != 1 || evicted[0] != want {
			t.Errorf("%s: %v had to go, not %d", arrivals, evicted, want)
		}
	}
}

// Bug L49.
func TestANewcomerGetsTimeToSpeakWhileThereAreFilesToSpare(t *testing.T) {
	const strangers = 256
	for name, c := range map[string]struct {
		room, addresses int
		silence         time.Duration
		evicted         bool
	}{
		"it has just come":        {200, strangers, time.Second, false},
		"it stays silent":         {200, strangers, timeToSpeak, true},
		"its address has many":    {200, 1, 0, true},
		"the files are almost up": {50, strangers, 0, true},
	} {
		fakeclock.Test(t, func(t *testing.T) {
			files, s, evicted := openfiles.New(20_000), NewSubset(strangers), false
			for files.Room(openfiles.Client) > c.room {
				files.Take(openfiles.Client)
			}
			for i := range strangers {
				s.Add(netip.AddrFrom4([4]byte{10, 0, 0, byte(i % c.addresses)}), func() bool { return i < strangers-1 }, func() { evicted = true })
			}
			time.Sleep(c.silence)
			for range strangers {
				s.makeRoom(files)
			}
			if evicted != c.evicted {
				t.Errorf("%s: evicted is %v", name, evicted)
			}
		})
	}
}
