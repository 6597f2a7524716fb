package ports

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestReservedPortServesThroughRestarts(t *testing.T) {
	var held Held
	defer held.Release()
	var address string
	if err := held.Reserve(&address); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("dialling it while its server is down: %v", err)
		}
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
	}
}

func TestReservedPortsAreGivenToNobodyElse(t *testing.T) {
	// Among 22,000 ports, so many would collide if they could.
	const count = 800
	var held Held
	defer held.Release()
	seen := map[string]bool{}
	for range count {
		var address string
		if err := held.Reserve(&address); err != nil {
			t.Fatal(err)
		}
		if seen[address] {
			t.Fatalf("got %s twice", address)
		}
		seen[address] = true
	}
}
