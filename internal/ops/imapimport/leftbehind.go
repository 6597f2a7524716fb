package imapimport

import (
	"context"
	"fmt"

	"twinbox.dev/twinbox/internal/support/amount"
)

// noteLeftBehind warns of what the source shows of an account, and the import doesn't carry.
// It comes last, and what it can't find out fails nothing.
func (j *job) noteLeftBehind(ctx context.Context, name string, foreign []string) {
	if len(foreign) > 0 {
		j.notef("left out %s, as others' or shared; import each owner as an account of its own, and public folders with --namespace", few(foreign, "folder"))
	}
	j.compareQuota(ctx, name)
}

func (j *job) notef(format string, args ...any) {
	j.Warnings = append(j.Warnings, fmt.Sprintf(format, args...))
}

// noteOnce is for what many messages may have in common. It says no more than a person would read.
func (j *job) noteOnce(format string, args ...any) {
	const most = 100
	note := fmt.Sprintf(format, args...)
	if !j.noted[note] && len(j.noted) < most {
		j.noted[note], j.Warnings = true, append(j.Warnings, note)
	}
}

func few(names []string, noun string) string {
	return amount.Some(names[:min(len(names), 3)], len(names), noun)
}
