// Package must ends a test when a step fails that is not what the test is about.
package must

import (
	"testing"
	"time"
)

// patience is long enough for a busy machine: tests don't assert speed.
const patience = time.Minute

// Succeed ends the test on an error.
func Succeed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Get is Succeed for a call with a result: must.Get(os.Open(name))(t).
func Get[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		Succeed(t, err)
		return value
	}
}

// Value is Get where no test is at hand. It panics.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Await waits until done. It looks often at first, as most waits are short.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(min(time.Millisecond+time.Since(start)/20, 10*time.Millisecond)) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting: %s", what)
		}
	}
}

// Eventually calls try until it succeeds, and otherwise fails with its last error.
func Eventually(t testing.TB, try func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Since(start) > patience {
			t.Fatal(err)
		}
	}
}
