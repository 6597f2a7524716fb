package message

import "testing"

// The comparison with Dovecot allows any preview of these.
func TestPreviewsThatDifferFromDovecots(t *testing.T) {
	for name, want := range map[string]string{
		"empty-fields": "body", "type-without-subtype": "body", "type-with-garbage": "body",
		"unknown-encoding": "begin 644 nothing", "broken-base64": "first halfsecond half", "digest": "not a message",
	} {
		if got, err := named(t, name).Preview(); got != want || err != nil {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, want)
		}
	}
}
