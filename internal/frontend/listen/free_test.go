package listen

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
)

func TestFreeKnowsAPortThatIsInUse(t *testing.T) {
	// Reserve knows only of 127.0.0.1, and other tests' clients use ports of other addresses.
	everywhere, err := net.Listen("tcp", ":0")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(stopListening(everywhere.(*net.TCPListener)), everywhere.Close()); err != nil {
		t.Fatal(err)
	}
	address, err := Reserve(everywhere.Addr().(*net.TCPAddr).Port)
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(address)
	forms := []string{address, fmt.Sprint(":", port), fmt.Sprint("0.0.0.0:", port), fmt.Sprint("localhost:", port)}
	for _, form := range forms {
		if err := Free(form); err != nil {
			t.Errorf("%s is free, but: %v", form, err)
		}
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, form := range forms {
		if err := Free(form); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("%s is in use, but: %v", form, err)
		}
	}
}
