package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/ops/inspect"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/machines"
	"twinbox.dev/twinbox/internal/replication/repair"
)

// How long a peer that is frozen or out of reach can hold up an answer.
const (
	statusPatience  = 2 * time.Second
	inspectPatience = 10 * time.Second
)

func (s *server) status(ctx context.Context, r *http.Request) (status.Pair, error) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	sides, errs := askBoth[status.Side](ctx, s, question{Verb: statusVerb, History: r.URL.Query().Has("history")})
	for i, err := range errs {
		if err != nil {
			sides[i] = status.Unasked(mailbox.Side(i), err)
		}
		if access.CallerOf(ctx).Role < access.Monitor {
			hideNames(&sides[i])
		}
	}
	return status.Judge(s.Pair, sides), nil
}

func (s *server) inspect(ctx context.Context, r *http.Request) (p inspect.Pair, err error) {
	query := r.URL.Query()
	account, _, err := s.Accounts.Lookup(query.Get("account"))
	if errors.Is(err, auth.ErrUnknown) {
		return p, refusal{http.StatusNotFound, fmt.Errorf("this pair has no account %q", query.Get("account"))}
	} else if err != nil {
		return p, fmt.Errorf("%q may be on another pair, or this server's list of accounts out of date: %w", query.Get("account"), err)
	}
	ctx, cancel := context.WithTimeout(ctx, inspectPatience)
	defer cancel()
	limit, _ := strconv.Atoi(query.Get("limit"))
	request := inspect.Request{Account: account.Key(), Folder: query.Get("folder"), Limit: limit}
	sides, errs := askBoth[inspect.Side](ctx, s, question{Verb: inspectVerb, Inspect: request})
	for i, err := range errs {
		if err != nil {
			sides[i] = inspect.Side{Side: mailbox.Side(i).String(), Error: err.Error()}
		}
	}
	return inspect.Pair{Account: account.Name, Sides: sides}, nil
}

// Verified is what one side found.
type Verified struct {
	Side  string `json:"side"`
	Error string `json:"error,omitempty"`
	repair.Findings
}

func (s *server) verify(ctx context.Context, r *http.Request) (sides [2]Verified, _ error) {
	run, err := strconv.ParseInt(r.URL.Query().Get("resume"), 10, 64)
	if err != nil || run == 0 {
		run = time.Now().UnixMicro()
	}
	found, errs := askBoth[repair.Findings](ctx, s, question{Verb: verifyVerb, Run: run})
	for i, err := range errs {
		if sides[i] = (Verified{Side: mailbox.Side(i).String(), Findings: found[i]}); err != nil {
			sides[i].Error = err.Error()
		}
	}
	return sides, nil
}

func (s *server) resume(context.Context, *http.Request) (struct{}, error) {
	if !s.Monitor.Side(false).NeedsPeer() {
		return struct{}{}, refusal{http.StatusConflict, errors.New("the server is serving, so no override is needed")}
	}
	err := s.Node.Resume()
	if err == nil {
		s.Log.Warn("the operator says that the peer is gone for good: serving what this disk has")
	}
	return struct{}{}, err
}

func (s *server) declareGone(context.Context, *http.Request) (struct{}, error) {
	if err := s.Node.DeclarePeerGone(); err != nil {
		return struct{}{}, refusal{http.StatusConflict, err}
	}
	if s.Node.Disk().PeerGone { // or else it has retired
		s.Log.Warn("the operator says that the peer's machine is gone: UIDs jump now, and not when it is replaced")
	}
	return struct{}{}, nil
}

func (s *server) reinstate(context.Context, *http.Request) (struct{}, error) {
	if err := s.Node.Reinstate(); err != nil {
		return struct{}{}, refusal{http.StatusConflict, err}
	}
	s.Log.Warn("the operator has put this machine back into service: it answers no IMAP until the peer has refilled it")
	return struct{}{}, nil
}

func (s *server) admit(ctx context.Context, r *http.Request) (struct{}, error) {
	machine := r.URL.Query().Get("machine")
	if r.URL.Query().Has("discard") {
		if !s.Node.StandIn().GiveUp(machine) {
			return struct{}{}, refusal{http.StatusConflict, errors.New("no stand-in keeps such a machine's mail for the operator")}
		}
		s.Log.Warn("the operator has discarded what a machine had lodged with a stand-in", "machine", machine)
		return struct{}{}, nil
	}
	changes := machines.RefuseChanges
	switch r.URL.Query().Get("changes") {
	case "keep":
		changes = machines.KeepChanges
	case "drop":
		changes = machines.DropChanges
	}
	if err := s.Node.Admit(ctx, machine, changes); err != nil {
		return struct{}{}, refusal{http.StatusConflict, err}
	}
	s.Log.Warn("the operator has admitted a machine that was turned away: taking over its mail", "machine", machine, "changes", r.URL.Query().Get("changes"))
	return struct{}{}, nil
}
