package listen

import (
	"net/netip"
	"testing"
)

func TestAllProtocolsStrangersShareHalfOfTheFiles(t *testing.T) {
	imap, pop3, all := NewStrangers(10), NewStrangers(10), NewSubset(1)
	if imap.within != everyStranger {
		t.Fatal("they are not counted together")
	}
	imap.within, pop3.within = all, all
	var evicted string
	add := func(to *Strangers, from string) func() {
		return to.Add(netip.MustParseAddr(from), func() { evicted += from })
	}
	add(imap, "192.0.2.1")
	add(pop3, "192.0.2.2")()
	add(pop3, "192.0.2.3")
	if add(pop3, "192.0.2.4"); evicted != "192.0.2.1" {
		t.Errorf("%q had to go", evicted)
	}
}
