package sieve

import "testing"

// Go's parser takes these for plain characters, with no error, so the rule never matched.
func TestBugB23RegularExpressionsAreReadAsInPigeonhole(t *testing.T) {
	t.Parallel()
	p := newPigeonhole(t)
	tests := []string{"true"}
	for _, pattern := range []string{
		`#[0-9]{,2}x`, `^#[0-9]{,}x`, `\\<(1|2){,2}x`, `[{,2}]x`, `#\\{,2}x`, `#[{],2}x`,
		`#[[.1.]]`, `#[[=1=]]2`, `#[^[.1.]]`, `#[[.0.]-[.9.]]+x`, `#[a[.-.]z]`, `#[[.^.]1]`, `#[[:digit:][.-.]]{,2}x`, `#[.1.]`,
	} {
		tests = append(tests, `header :regex "subject" "`+pattern+`"`)
	}
	for _, subject := range []string{"#x", "#12x", "#123x", "#{,2}x", "#-x", "#m", "#.]", "#0x"} {
		t.Run(subject, func(t *testing.T) {
			pigeonhole{t, p.dir}.compareTests("", []byte("Subject: "+subject+"\r\n\r\ntext\r\n"), tests)
		})
	}
}

// A script that was stored with such a pattern must not be broken now, as none of its rules would run.
func TestBugB23AStoredScriptStillRuns(t *testing.T) {
	for _, pattern := range []string{`a.{,2000}b`, `{,2}`, `a*{,2}`} {
		got := ours(requireAll+`if header :regex "subject" "`+pattern+`" { stop; } fileinto "Later";`, letter("hello"))
		if _, filed := got["store Later"]; !filed {
			t.Errorf("after %s: %q", pattern, got)
		}
	}
}
