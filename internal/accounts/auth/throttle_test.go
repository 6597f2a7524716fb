package auth

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// siege is a server whose accounts u0 to u199 have the password "right".
type siege struct {
	*testing.T
	accounts *Accounts
	verdicts atomic.Int64 // that guessers have been given
}

func besiege(t *testing.T, story func(*siege)) {
	fakeclock.Test(t, func(t *testing.T) {
		var file strings.Builder
		for i := range 200 {
			fmt.Fprintf(&file, "u%d:{PLAIN}right\n", i)
		}
		s := &siege{T: t}
		s.accounts, _ = open(t, file.String())
		story(s)
	})
}

func host(n int) net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, byte(n>>8), byte(n))} }

// guess has many connections guess without pause, for ten seconds and then until the test ends.
func (s *siege) guess(connections int, target func(i int) (net.Addr, string)) {
	var guessers sync.WaitGroup
	s.Cleanup(guessers.Wait)
	for i := range connections {
		guessers.Go(func() {
			for from, user := target(i); s.Context().Err() == nil; {
				if _, err := s.accounts.Login(s.Context(), from, user, "", "wrong"); err == ErrDenied {
					s.verdicts.Add(1)
				}
			}
		})
	}
	time.Sleep(10*time.Second + time.Millisecond)
}

func (s *siege) wantLogin(who string, from net.Addr, user string, within time.Duration) {
	s.Helper()
	began := time.Now()
	if _, err := s.accounts.Login(s.Context(), from, user, "", "right"); err != nil || time.Since(began) > within {
		s.Errorf("%s: %v after %v", who, err, time.Since(began))
	}
}

func (s *siege) wantVerdicts(most int64) {
	s.Helper()
	if n := s.verdicts.Load(); n == 0 || n > most {
		s.Errorf("the guessers learnt of %d passwords", n)
	}
}

func TestGuessingAtOneNameFromOneAddress(t *testing.T) {
	besiege(t, func(s *siege) {
		s.guess(1000, func(i int) (net.Addr, string) { return host(1), []string{"u0", "U0", fmt.Sprint(i, "*u0")}[i%3] })
		s.wantVerdicts(20)
		s.wantLogin("the owner, elsewhere", host(2), "u0", 0)
		s.wantLogin("a neighbour at that address", host(1), "u1", 0)
		s.wantLogin("the owner, at that address", host(1), "u0", 2*suspectDelay)
	})
}

func TestGuessingAtOneNameFromManyAddresses(t *testing.T) {
	besiege(t, func(s *siege) {
		s.wantLogin("before", host(0), "u0", 0)
		s.guess(1000, func(i int) (net.Addr, string) { return host(1 + i), "u0" })
		s.wantVerdicts(70)
		s.wantLogin("the owner, at home", host(0), "u0", 0)
		s.wantLogin("the owner, abroad", host(5000), "u0", 2*suspectDelay)
	})
}

func TestGuessingAtManyNamesFromOneAddress(t *testing.T) {
	besiege(t, func(s *siege) {
		s.wantLogin("before", host(1), "u0", 0)
		s.guess(1000, func(i int) (net.Addr, string) { return host(1), fmt.Sprint("u", 2+i) })
		s.wantVerdicts(220)
		s.wantLogin("a regular at that address", host(1), "u0", 0)
		s.wantLogin("a newcomer there", host(1), "u1", 2*suspectDelay)
		s.wantLogin("a victim, elsewhere", host(2), "u2", 0)
	})
}

func TestAGuesserCannotTellTheRightPasswordByItsTime(t *testing.T) {
	besiege(t, func(s *siege) {
		var took []time.Duration
		for _, password := range []string{"right", "x", "x", "x", "x", "x", "x", "right", "x"} {
			began := time.Now()
			s.accounts.Login(s.Context(), host(1), "u0", "", password)
			took = append(took, time.Since(began)/time.Second)
		}
		if want := []time.Duration{0, 1, 1, 1, 1, 1, 2, 2, 2}; !slices.Equal(took, want) {
			s.Errorf("took %d seconds, want %d", took, want)
		}
		impatient, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		if _, err := s.accounts.Login(impatient, host(1), "u0", "", "right"); err != ErrBusy {
			s.Errorf("one who doesn't wait learns: %v", err)
		}
		time.Sleep(time.Minute)
		s.wantLogin("a minute later", host(1), "u0", 0)
	})
}

func TestACrowdOfHonestLoginsIsNotSlowed(t *testing.T) {
	besiege(t, func(s *siege) {
		var crowd sync.WaitGroup
		for i := range 2000 {
			crowd.Go(func() { s.wantLogin("one of them", host(1), fmt.Sprint("u", i%200), 0) })
		}
		if crowd.Wait(); len(s.accounts.throttle.gates) > 0 {
			s.Errorf("%d gates are left", len(s.accounts.throttle.gates))
		}
	})
}

func TestTheLeastDoubtedAreHashedFirst(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		v, order := newVerifier(), make(chan int, 4)
		job := func(doubt int) *hashing { return newHashing(v.memory, doubt) }
		first := job(0)
		v.begin(t.Context(), first)
		for _, doubt := range []int{9, 0, 4, 1} {
			if doubt == 1 { // so much later that it is last even so
				time.Sleep(time.Second)
			}
			go func() {
				next := job(doubt)
				defer v.end(next)
				v.begin(t.Context(), next)
				order <- doubt
			}()
			synctest.Wait()
		}
		v.end(first)
		if got := []int{<-order, <-order, <-order, <-order}; !slices.Equal(got, []int{0, 4, 9, 1}) {
			t.Errorf("they went in the order %v", got)
		}
	})
}

// ownTokens takes a user's name for their token.
type ownTokens struct{}

func (ownTokens) Owner(_ context.Context, token string) (string, time.Time, error) {
	if !strings.HasPrefix(token, "u") {
		return "", time.Time{}, ErrDenied
	}
	return token, time.Time{}, nil
}

func TestATokenOfOnesOwnBuysNoGuessesAtAnotherName(t *testing.T) {
	besiege(t, func(s *siege) {
		s.accounts.SetTokens(ownTokens{})
		for i := range 1000 {
			_, _ = s.accounts.LoginWithToken(s.Context(), host(1+i), "u1*u0", "u1") // it may be refused
		}
		s.guess(1000, func(i int) (net.Addr, string) { return host(1 + i), "u0" })
		s.wantVerdicts(70)
	})
}

func TestBadTokensWithNoNameSlowNobodyElse(t *testing.T) {
	besiege(t, func(s *siege) {
		s.accounts.SetTokens(ownTokens{})
		var forgers sync.WaitGroup
		defer forgers.Wait()
		for i := range 100 {
			forgers.Go(func() { _, _ = s.accounts.LoginWithToken(s.Context(), host(1+i), "", "forged") })
		}
		synctest.Wait()
		began := time.Now()
		if _, err := s.accounts.LoginWithToken(s.Context(), host(500), "", "u0"); err != nil || time.Since(began) > 0 {
			s.Errorf("%v after %v", err, time.Since(began))
		}
	})
}

// A login to an account that is on hold, or another pair's, is told to try again. A master's password was
// checked on the way, and only a right one is remembered, so the time that a repeat takes gives it away.
func TestAGuessAtAMastersPasswordCountsWhateverTheAnswer(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		accounts, _ := open(t, "away:::::::held=other-id\n")
		masters, _ := open(t, "admin:{PLAIN}right\n")
		accounts.SetMasters(Masters{File: masters.source.(*File)})
		began := time.Now()
		for range 50 {
			if _, err := accounts.Login(t.Context(), host(1), "away*admin", "", "wrong"); err != ErrBusy {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < 30*time.Second {
			t.Errorf("50 guesses took %v", took)
		}
	})
}
