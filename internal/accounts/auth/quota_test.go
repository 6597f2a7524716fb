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

// Bug I35.
func TestDovecotsOtherQuotaFieldsCountUntilACommandReplacesThem(t *testing.T) {
	server := &Accounts{quota: 1000}
	for fields, want := range map[string]mailbox.Quota{
		"userdb_quota_rule2=*:storage=0":                              {Messages: 50},
		"userdb_quota_rule2=*:messages=7":                             {Bytes: 1000, Messages: 7},
		"userdb_quota_rule2=*:bytes=9 userdb_quota_rule=*:messages=7": {Bytes: 9, Messages: 7},
		"userdb_quota_rule:protected=*:bytes=9":                       {Bytes: 9, Messages: 50},
		"userdb_quota_storage_size=unlimited":                         {Messages: 50},
		"userdb_quota_storage_size=2k userdb_quota_message_count=0":   {Bytes: 2048},
	} {
		line := "ann:::::::" + fields
		r, _, err := ParseLine(line)
		r.Quota = server.quotaOf(r)
		if got := r.Limit(50); got != want || err != nil {
			t.Errorf("%s: got %+v, %v; want %+v", fields, got, err, want)
		}
		r.Quota, r.MessageQuota = 5, 6
		r, _, _ = ParseLine(WithSettings(line, r))
		if r.Quota != 5 || r.MessageQuota != 6 {
			t.Errorf("%s outlasts `account set`", fields)
		}
	}
}
