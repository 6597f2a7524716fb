package registrar_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/registrar"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/replication/standin/standintest"
	"twinbox.dev/twinbox/internal/storage/disk"
)

const registers = "/stand-in/pair/registers"

func sealed(p protocol.Petition) protocol.Petition {
	p.Sealed = true
	return p
}

// service is a stand-in at which the pair has begun term 5. Its client has no seal.
type service struct {
	disk   vfs.FS
	client *standin.Client
}

func startService(t *testing.T) service {
	s := service{disk: vfs.NewMem()}
	address, _ := standintest.Start(t, s.disk, "old")
	s.client = standintest.Connect(t, address, "old")
	expect(t, s.bare(), petition(protocol.ToRenew, a, 5), protocol.Granted)
	return s
}

func (s service) bare() registrar.Registrar { return registrar.StandIn(s.client.Call) }

func (s service) with(keys ...string) registrar.Registrar {
	return standin.Registrar(s.client, func() []string { return keys })
}

// Bug GK4.
func TestAStandInCannotReadARaise(t *testing.T) {
	s, higher := startService(t), raise("whistleblower")
	higher.Limit++
	expect(t, s.with("old"), sealed(petition(protocol.ToRaise, a, 5, higher, raise("whistleblower"))), protocol.Granted)
	if stored := must.Get(disk.ReadFile(s.disk, registers))(t); len(stored) == 0 || bytes.Contains(stored, []byte("whistleblower")) {
		t.Errorf("its file is %q", stored)
	}
	expect(t, s.with("old"), sealed(petition(protocol.ToFence, b, 5)), protocol.Granted, higher)
}

// Bug GK4. An error counts as silence, so the jump is wide.
func TestARaiseThatNoSideHasSealedIsNotTaken(t *testing.T) {
	for name, from := range map[string]func(service) registrar.Registrar{
		"in clear text":     service.bare,
		"under another key": func(s service) registrar.Registrar { return s.with("another") },
	} {
		s := startService(t)
		expect(t, from(s), sealed(petition(protocol.ToRaise, a, 5, raise("ann"))), protocol.Granted)
		if reply, err := s.with("old").Ask(t.Context(), sealed(petition(protocol.ToFence, b, 5))); err == nil {
			t.Errorf("%s: the survivor gets %+v", name, reply)
		}
	}
}

func TestARaiseIsReadAtEachStepOfAChangeOfKeys(t *testing.T) {
	for _, survivors := range [][]string{{"old"}, {"new", "old"}, {"new"}} {
		s, both := startService(t), func() []string { return []string{"new", "old"} }
		stream := standin.Batch{Stream: "a-1", Entries: [][]byte{[]byte("head")}}
		must.Succeed(t, standin.Append(t.Context(), standin.Seal(s.client, func() []string { return []string{"old"} }), stream))
		must.Get(standin.Seal(s.client, both).List(t.Context()))(t)
		expect(t, s.with(both()...), sealed(petition(protocol.ToRaise, a, 5, raise("ann"))), protocol.Granted)
		expect(t, s.with(survivors...), sealed(petition(protocol.ToFence, b, 5)), protocol.Granted, raise("ann"))
	}
}

func TestTheLastReleaseAndThisOneReadEachOthersRaises(t *testing.T) {
	s := startService(t)
	expect(t, s.bare(), petition(protocol.ToRaise, a, 5, raise("ann")), protocol.Granted)
	expect(t, s.with("old"), petition(protocol.ToRaise, a, 5, raise("bob")), protocol.Granted)
	for _, survivor := range []registrar.Registrar{s.bare(), s.with("old")} {
		expect(t, survivor, petition(protocol.ToFence, b, 5), protocol.Granted, raise("ann"), raise("bob"))
	}
}

// Bug GK6.
func TestAPairsRegistersStaySmall(t *testing.T) {
	s := startService(t)
	for i, size := range []int{7 << 20, 900 << 10, 500 << 10, 500 << 10, 300 << 10, 1} {
		for pair := range uint64(10) {
			renew, more := petition(protocol.ToRenew, a, 5), petition(protocol.ToRaise, a, 5, raise(fmt.Sprint(i)+strings.Repeat("x", size)))
			renew.Pair, more.Pair = pair, pair
			expect(t, s.bare(), renew, protocol.Granted)
			must.Get(s.bare().Ask(t.Context(), more))(t)
			if stored := must.Get(s.disk.Stat(registers))(t).Size(); stored > 1<<20+32 {
				t.Fatalf("after names of %d bytes the file has %d", size, stored)
			}
		}
	}
}

func TestAFullRegisterOfSealedRaisesCanBeRead(t *testing.T) {
	s := startService(t)
	var all []merge.Raise
	for i := range protocol.MaxRaises {
		all = append(all, raise(fmt.Sprintf("%0254d", i)))
	}
	expect(t, s.with("old"), sealed(petition(protocol.ToRaise, a, 5, all...)), protocol.Granted)
	expect(t, s.with("old"), sealed(petition(protocol.ToFence, b, 5)), protocol.Granted, all...)
}
