package imapimport

import (
	"context"
	"fmt"

	"github.com/emersion/go-imap/v2"

	"twinbox.dev/twinbox/internal/ops/manage"
	"twinbox.dev/twinbox/internal/server/config"
	"twinbox.dev/twinbox/internal/support/amount"
)

// noteLeftBehind warns of what the source shows of an account, and the import doesn't carry.
// It comes last, and what it can't find out fails nothing.
func (j *job) noteLeftBehind(ctx context.Context, name string, foreign []string) {
	if len(foreign) > 0 {
		j.notef("left out %s, as others' or shared; import each owner as an account of its own, and public folders with --namespace", few(foreign, "folder"))
	}
	if j.source.Caps().Has(imap.CapQuota) {
		j.compareQuota(ctx, name)
	}
}

func (j *job) notef(format string, args ...any) {
	j.Warnings = append(j.Warnings, fmt.Sprintf(format, args...))
}

func few(names []string, noun string) string {
	return amount.Some(names[:min(len(names), 3)], len(names), noun)
}

// compareQuota finds Dovecot's global quota too, which is in no passwd-file.
func (j *job) compareQuota(ctx context.Context, name string) {
	var ours manage.Quota
	roots, err := j.source.GetQuotaRoot("INBOX").Wait()
	if err == nil {
		err = manage.Client(j.home).Do(ctx, manage.Request{Verb: manage.ShowQuota, Account: name}, func(line manage.Line) {
			if line.Quota != nil {
				ours = *line.Quota
			}
		})
	}
	if err != nil {
		j.notef("its quota couldn't be compared with the source's: %v", err)
		return
	}
	for _, root := range roots {
		// RFC 9208, section 5.1: the unit is 1024 bytes.
		if kib := root.Resources[imap.QuotaResourceStorage].Limit; kib > 0 && kib != ours.Limit/1024 {
			j.notef("the source's quota of %v was not carried: set quota.default, or run `twinbox account set %s --quota %[1]v`", config.Size(kib*1024), name)
		}
		if messages := root.Resources[imap.QuotaResourceMessage].Limit; messages > 0 && messages != ours.MessageLimit {
			j.notef("the source's limit of %d messages was not carried: run `twinbox account set %s --messages %[1]d`", messages, name)
		}
	}
}
