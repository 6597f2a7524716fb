package auth

import (
	"errors"
	"testing"
)

// Bug AC7.
func TestTheLongestNameInAnAddressCounts(t *testing.T) {
	a, _ := open(t, "smith@x:*\nsmith+jones@x:*\nr+d@x:*::::::aliases=smith+lab@x\n")
	for address, want := range map[string][3]string{ // account, detail, addressee
		"smith+Lists@x":          {"smith@x", "Lists", "smith@x"},
		"smith+a+b@x":            {"smith@x", "a+b", "smith@x"},
		"smith+jones@x":          {"smith+jones@x", "", "smith+jones@x"},
		"Smith+Jones+Lists@x":    {"smith+jones@x", "Lists", "smith+jones@x"},
		"smith+jones+jo@x":       {"smith+jones@x", "jo", "smith+jones@x"},
		"smith+jones+C++@x":      {"smith+jones@x", "C++", "smith+jones@x"},
		"r+d+Lists@x":            {"r+d@x", "Lists", "r+d@x"},
		"smith+lab+Results+v2@x": {"r+d@x", "Results+v2", "smith+lab@x"},
	} {
		account, detail, err := a.Lookup(address)
		if got := [3]string{account.Name, detail, Addressee(address, detail)}; err != nil || got != want {
			t.Errorf("%s: got %q (%v), want %q", address, got, err, want)
		}
	}
}

// withRemoved is a source that remembers one name which it no longer has.
type withRemoved struct {
	Source
	name string
}

func (s withRemoved) Claims(address string) (bool, error) { return address == s.name, nil }

// Bug AC7.
func TestARemovedNamesDetailIsNobodyElses(t *testing.T) {
	a, _ := open(t, "smith@x:*\n")
	if account, _, err := New(withRemoved{a.source, "smith+jones@x"}).Lookup("smith+jones+Lists@x"); !errors.Is(err, ErrUnknown) {
		t.Errorf("got %q, %v", account.Name, err)
	}
}

// Bug PR8.
func TestBothFormsOfADomainTakeMail(t *testing.T) {
	a, _ := open(t, "ann@xn--bcher-kva.test:*\nbob@bücher.test:*\n")
	for address, want := range map[string]string{"ann+x@BÜcher.test": "ann@xn--bcher-kva.test", "bob+x@XN--bcher-kva.test": "bob@bücher.test"} {
		if account, detail, err := a.Lookup(address); account.Name != want || detail != "x" {
			t.Errorf("%s: got %q, %q, %v", address, account.Name, detail, err)
		}
	}
}

// inDoubt is a source that can call no name unknown.
type inDoubt struct{ Source }

func (s inDoubt) Find(name string) (Record, error) {
	r, err := s.Source.Find(name)
	if err != nil {
		err = ErrBusy
	}
	return r, err
}

// Bug PV7.
func TestBothFormsOfADomainTakeMailWhileNoNameIsUnknown(t *testing.T) {
	sure, _ := open(t, "ann@bücher.test:*\nbob@bücher.test:*\nbob@xn--bcher-kva.test:*::::::held=unlisted\n")
	a := New(inDoubt{sure.source})
	if account, _, err := a.Lookup("ann@xn--bcher-kva.test"); account.Name != "ann@bücher.test" {
		t.Errorf("got %q, %v", account.Name, err)
	}
	for _, address := range []string{"bob@xn--bcher-kva.test", "bob+x@xn--bcher-kva.test", "nobody@bücher.test"} {
		if account, _, err := a.Lookup(address); !errors.Is(err, ErrBusy) {
			t.Errorf("%s: got %q, %v", address, account.Name, err)
		}
	}
}
