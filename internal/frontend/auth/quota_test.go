package auth

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestAQuotaOfZeroIsNoLimit(t *testing.T) {
	server := &Accounts{quota: 1000}
	for rule, want := range map[string]mailbox.Quota{
		"*:storage=0":             {Messages: 50},
		"*:bytes=0":               {Messages: 50},
		"*:storage=0M:messages=7": {Messages: 7},
		"*:messages=7":            {Messages: 7},
		"*:bytes=0:messages=0":    {},
		"*:bytes=9:messages=0":    {Bytes: 9},
		"*:bytes=0:messages=7":    {Bytes: 1000, Messages: 7}, // as `account set --messages` writes it
		"Trash:storage=+1G":       {Bytes: 1000, Messages: 50},
	} {
		r, _, err := ParseLine("ann:::::::userdb_quota_rule=" + rule)
		r, _, _ = ParseLine(r.Line())
		r.Quota = server.quotaOf(r)
		if got := r.Limit(50); got != want || err != nil {
			t.Errorf("%s: got %+v, %v; want %+v", rule, got, err, want)
		}
	}
}
