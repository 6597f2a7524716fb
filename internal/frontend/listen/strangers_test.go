package listen

import (
	"net/netip"
	"slices"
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
func TestWhoIsEvictedForAFile(t *testing.T) {
	const strangers, nobody = 256, -1
	for name, c := range map[string]struct {
		room, addresses int
		silent          int // the only one that is not owed
		silence         time.Duration
		earlier         int // newcomers before the last
		evicted         []int
		refused         bool
	}{
		"it has just come":                {room: 200, addresses: strangers, silent: 0, silence: time.Second},
		"it stays silent":                 {room: 200, addresses: strangers, silent: 0, silence: timeToSpeak, evicted: []int{0}},
		"it is silent behind the owed":    {room: 200, addresses: strangers, silent: 150, silence: timeToSpeak, earlier: 150, evicted: []int{150}},
		"it is new behind the owed":       {room: 200, addresses: 1, silent: 150, silence: time.Second, earlier: 150},
		"a crowd shares an address":       {room: 200, addresses: 1, silent: nobody},
		"one file is left":                {room: 1, addresses: strangers, silent: 0},
		"none is left":                    {addresses: strangers, silent: 200, evicted: []int{200}},
		"none is left, and all are owed":  {addresses: strangers, silent: nobody, refused: true},
		"one address has taken every one": {addresses: 1, silent: nobody, evicted: []int{strangers - 1}},
	} {
		fakeclock.Test(t, func(t *testing.T) {
			files, s := openfiles.New(20_000), NewSubset(strangers)
			var evicted []int
			for i := range strangers {
				release := files.Take(openfiles.Client)
				s.Add(netip.AddrFrom4([4]byte{10, 0, 0, byte(i % c.addresses)}), func() bool { return i != c.silent }, func() {
					evicted = append(evicted, i)
					time.AfterFunc(time.Millisecond, release)
				})
			}
			for files.Room(openfiles.Client) > c.room {
				files.Take(openfiles.Client)
			}
			time.Sleep(c.silence)
			for range c.earlier {
				s.findFile(files, openfiles.Client)
			}
			refused := s.findFile(files, openfiles.Client) == nil
			if refused != c.refused || !slices.Equal(evicted, c.evicted) {
				t.Errorf("%s: %v had to go, and refused is %v", name, evicted, refused)
			}
		})
	}
}
