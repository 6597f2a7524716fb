package manage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/mail/backend"
)

var (
	errName = errors.New("a script's name must be 1 to 240 bytes of UTF-8, with no slash or control character")
	errBusy = errors.New("too many scripts are being checked; try again")
)

// onScripts is the commands of sections 2.5 to 2.12.
func (s *session) onScripts(verb string, args []string) response {
	store, account := s.srv.opts.Store, s.grant.Key()
	is := func(name string, arguments int) bool { return verb == name && len(args) == arguments }
	switch {
	case is("LISTSCRIPTS", 0):
		return outcome(s.list())
	case is("GETSCRIPT", 1):
		return outcome(s.get(args[0]))
	case is("CHECKSCRIPT", 1):
		return outcome(s.check(args[0]))
	case is("SETACTIVE", 1):
		return outcome(store.ActivateScript(s.calls, account, args[0]))
	case is("DELETESCRIPT", 1):
		return outcome(store.DeleteScript(s.calls, account, args[0]))
	case (is("PUTSCRIPT", 2) || is("HAVESPACE", 2)) && !sieve.ValidName(args[0]), is("RENAMESCRIPT", 2) && !sieve.ValidName(args[1]):
		return outcome(errName)
	case is("RENAMESCRIPT", 2):
		if err := s.turn.AwaitScript(s.calls, mailbox.MaxScriptBytes); err != nil { // it is stored again
			return outcome(err)
		}
		return outcome(store.RenameScript(s.calls, account, args[0], args[1]))
	case is("HAVESPACE", 2):
		size, err := strconv.ParseUint(args[1], 10, 32)
		if err != nil {
			return no("", "HAVESPACE takes a name and a size")
		}
		return outcome(store.CheckScript(s.calls, account, args[0], int64(size)))
	case is("PUTSCRIPT", 2):
		if err := s.check(args[1]); err != nil {
			return outcome(err)
		} else if err := s.turn.AwaitScript(s.calls, len(args[1])); err != nil {
			return outcome(err)
		}
		return outcome(store.PutScript(s.calls, account, args[0], args[1]))
	}
	return no("", "That is no command for a client that has logged in, or its arguments are wrong")
}

func (s *session) list() error {
	scripts, active, err := s.srv.opts.Store.Scripts(s.calls, s.grant.Key())
	if err != nil {
		return err
	}
	for _, script := range scripts {
		if script.Name == active {
			s.send(quote(script.Name) + " ACTIVE")
		} else {
			s.send(quote(script.Name))
		}
	}
	return nil
}

func (s *session) get(name string) error {
	scripts, _, err := s.srv.opts.Store.Scripts(s.calls, s.grant.Key())
	if err != nil {
		return err
	}
	i := slices.IndexFunc(scripts, func(n mailbox.Note) bool { return n.Name == name })
	if i < 0 {
		return mailbox.ErrNoScript
	}
	s.send(literal(scripts[i].Text))
	return nil
}

// check waits behind the account's own uploads first, so that those take only one of the places for compiling.
func (s *session) check(text string) error {
	ctx, cancel := context.WithTimeout(s.calls, compilePatience)
	defer cancel()
	own := s.turn.Account().Compiling()
	defer own.Release()
	s.turn.Rest()
	if own.Await(ctx, 1) != nil || s.srv.compiling.Acquire(ctx, 1) != nil {
		return cmp.Or(s.calls.Err(), errBusy)
	}
	defer s.srv.compiling.Release(1)
	if err := s.turn.Work(s.calls); err != nil {
		return err
	}
	_, err := sieve.Compile(text, s.srv.opts.Site)
	return err
}

// codes are the response codes of section 1.3.
var codes = map[error]string{
	mailbox.ErrNoScript: "NONEXISTENT", mailbox.ErrScriptExists: "ALREADYEXISTS", mailbox.ErrScriptActive: "ACTIVE",
	mailbox.ErrManyScripts: "QUOTA/MAXSCRIPTS", mailbox.ErrLargeScripts: "QUOTA/MAXSIZE", errName: "",
	backend.ErrUnavailable: "TRYLATER", backend.ErrDiskFull: "TRYLATER", errBusy: "TRYLATER", mailbox.ErrScriptsAhead: "TRYLATER",
}

func outcome(err error) response {
	if err == nil {
		return ok("Done")
	}
	if fault, ok := errors.AsType[*sieve.Error](err); ok {
		return no("", fault.Error()) // editors look for "line N:"
	}
	for known, code := range codes {
		if text := known.Error(); errors.Is(err, known) && !errors.Is(err, backend.ErrUnconfirmed) {
			return no(code, strings.ToUpper(text[:1])+text[1:])
		}
	}
	// The account has moved, or the server is stopping or has lost its peer. A change may have been made, so this can't be a NO.
	return bye("TRYLATER", "This server can't go on; connect again")
}
