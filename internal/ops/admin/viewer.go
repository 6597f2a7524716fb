package admin

import (
	"regexp"
	"strings"

	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// hideNames is for a caller with no token.
func hideNames(s *status.Side) {
	s.Trouble, s.Error = withoutNames(s.Trouble), withoutNames(s.Error)
	s.Backlog.Account, s.LossNames, s.AsideNames = "", nil, nil
	s.QuarantineNames, s.ImportingNames = nil, nil
	if near := s.NearLimit; near != nil {
		near.Account, near.Folder = "", ""
	}
	for j := range s.Refused {
		s.Refused[j].Address = ""
	}
	for j, f := range s.Findings {
		if f.Names != "" {
			f.Text = strings.ReplaceAll(f.Text, f.Names, "(ask with a token)")
		}
		s.Findings[j].Text, s.Findings[j].Names = withoutNames(f.Text), ""
	}
	for j := range s.Accounts {
		s.Accounts[j].Example, s.Accounts[j].What = "", withoutNames(s.Accounts[j].What)
	}
}

var mailAddress = regexp.MustCompile(`\S+@\S+`)

// withoutNames is for an error's text, which may quote a database's.
func withoutNames(text string) string {
	if before, _, found := strings.Cut(text, replica.ErrMayNotMeet.Error()); found {
		return before + replica.ErrMayNotMeet.Error() + ": ask with a token, or see the log"
	}
	return mailAddress.ReplaceAllString(text, "(an address)")
}
