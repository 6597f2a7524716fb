package imapimport

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"twinbox.dev/twinbox/internal/support/client"
)

// A Master logs in on behalf of each account (RFC 4616).
type Master struct {
	Login

	mu     sync.Mutex
	heeded bool // the source has shown that it goes by the account's name
}

// nobody is an account that no source has.
const nobody = "twinbox-no-such-account"

// checkOwner refuses a session that may show the master user's own mail. IMAP never says whose mailbox is open, and a proxy such
// as nginx drops the account's name without a word. So the source must once refuse another name, or show another inbox for it.
func (s Source) checkOwner(ctx context.Context, c *session) error {
	if s.Master == nil {
		return nil
	}
	s.Master.mu.Lock()
	defer s.Master.mu.Unlock()
	if s.Master.heeded {
		return nil
	}
	shown, err := c.inboxValidity()
	if err != nil {
		return err
	}
	for _, name := range []string{"", nobody} { // the master's own first, as some sources make a mailbox for any name
		if s.Master.heeded, err = s.answersOtherwise(ctx, name, shown); s.Master.heeded {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("finding out whose mail the master user is shown: %w", err)
	}
	return fmt.Errorf("%s seems to open the mailbox of %s for every account: name the old server itself, and not a proxy in front of it", s.URL.Host, s.Master.Name)
}

// answersOtherwise reports whether the source refuses a name for good, or has an inbox of another UIDVALIDITY for it.
func (s Source) answersOtherwise(ctx context.Context, name string, shown uint32) (bool, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	c, err := s.open(ctx, Login{Name: name})
	if isFinalNo(err) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer c.logOut()
	validity, err := c.inboxValidity()
	return err == nil && validity != shown, err
}

// inboxValidity returns 0 if there is no inbox.
func (c *session) inboxValidity() (uint32, error) {
	inbox, err := c.examine("INBOX")
	if isFinalNo(err) {
		return 0, nil
	}
	return inbox.UIDValidity, err
}

// isFinalNo goes by the codes of RFC 5530.
func isFinalNo(err error) bool {
	no, said := errors.AsType[client.Refusal](err)
	switch strings.ToUpper(no.Fields.At(0).String()) {
	case "UNAVAILABLE", "INUSE", "LIMIT", "SERVERBUG":
		return false
	}
	return said && no.Kind == "NO"
}
