package imap

import (
	"errors"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

// no is the text of a tagged NO, and bad of a tagged BAD.
type (
	no  string
	bad = wire.SyntaxError
)

func (n no) Error() string { return string(n) }

const (
	errReadOnly  = no("[READ-ONLY] The folder was opened with EXAMINE")
	errTryCreate = no("[TRYCREATE] No such folder")

	folderGone = farewell("The selected folder was deleted, has a new UIDVALIDITY, or is no longer shared with you")
	moved      = farewell("[UNAVAILABLE] The account has moved to another server; connect again")
)

// explain returns the status and text for a failed command, with the codes of RFC 5530.
func (s *session) explain(cmd command.Command, err error) string {
	if text, ok := errors.AsType[bad](err); ok {
		return "BAD " + string(text)
	}
	if text, ok := errors.AsType[no](err); ok {
		return "NO " + string(text)
	}
	if why, ok := errors.AsType[namespace.Refusal](err); ok {
		return "NO [CANNOT] " + string(why)
	}
	for _, known := range []struct {
		err  error
		code string
	}{
		{backend.ErrWithdrawn, "EXPUNGEISSUED"},
		{mailbox.ErrExpunged, "EXPUNGEISSUED"},
		{backend.ErrUnavailable, "UNAVAILABLE"},
		{backend.ErrMoved, "UNAVAILABLE"},
		{backend.ErrNoVolume, "UNAVAILABLE"},
		{backend.ErrDiskFull, "UNAVAILABLE"},
		{namespace.ErrAway, "UNAVAILABLE"},
		{auth.ErrBusy, "UNAVAILABLE"},
		{namespace.ErrAcross, "CANNOT"},
		{mailbox.ErrInUse, "INUSE"},
		{mailbox.ErrMovedApart, "INUSE"},
		{mailbox.ErrNoRight, "NOPERM"},
		{mailbox.ErrManyGrants, "LIMIT"},
		{mailbox.ErrNoFolder, "NONEXISTENT"},
		{mailbox.ErrGone, "NONEXISTENT"},
		{mailbox.ErrExists, "ALREADYEXISTS"},
		{mailbox.ErrCannot, "CANNOT"},
		{mailbox.ErrLostMail, "CANNOT"},
		{mailbox.ErrLimit, "LIMIT"},
		{mailbox.ErrLongName, "LIMIT"},
		{mailbox.ErrOverQuota, "OVERQUOTA"},
		{message.ErrUnknownEncoding, "UNKNOWN-CTE"},
		{message.ErrUnknownCharset, "BADCHARSET (US-ASCII UTF-8)"},
	} {
		if errors.Is(err, known.err) {
			return "NO [" + known.code + "] " + known.err.Error()
		}
	}
	if s.ctx.Err() == nil && s.out.Err() == nil {
		s.srv.opts.Log.Error("an IMAP command failed", "account", s.user.Name, "command", cmd.Name, "error", err)
	}
	return "NO [UNAVAILABLE] The server could not do that now; its log says why"
}

// mayRefuseFetch reports whether a FETCH that has failed may get a tagged answer. After a NO, mbsync takes the
// UID for done, never asks for it again, and exits 0. So the session ends instead, unless the command is at fault,
// the folder has gone with its UIDs, or only BINARY can't serve the message (RFC 3516, section 4.3).
func mayRefuseFetch(err error) bool {
	return errors.As(err, new(bad)) || errors.Is(err, mailbox.ErrGone) || errors.Is(err, message.ErrUnknownEncoding)
}

// explainBye is explain for a failure that ends the session.
func (s *session) explainBye(cmd command.Command, err error) farewell {
	return farewell(strings.TrimPrefix(s.explain(cmd, err), "NO "))
}
