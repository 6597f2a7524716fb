package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/inspect"
	"twinbox.dev/twinbox/internal/replication/replica"
)

const maxQuestion = 64 << 10

// question is what each side of a pair answers for itself.
type question struct {
	// Whom it is for. Without a link the peer's address is a guess, and may be anybody's.
	Side mailbox.Side
	Pair uint64

	Verb     verb
	History  bool
	Inspect  inspect.Request
	Account  string // its key
	Sessions SessionFilter
	Lock     stopgap
	Run      int64 // names a verify
}

type verb string

const (
	statusVerb  verb = "status"
	readyVerb   verb = "ready"
	inspectVerb verb = "inspect"
	verifyVerb  verb = "verify"

	lossVerb        verb = "loss"
	acknowledgeVerb verb = "acknowledge"

	sessionsVerb    verb = "sessions"
	endSessionsVerb verb = "end sessions"
	lockVerb        verb = "lock"
)

func (s *server) answerSelf(ctx context.Context, q question) (any, error) {
	switch q.Verb {
	case statusVerb:
		side, keys := s.Monitor.Side(q.History), s.Keys.Keys()
		side.Warnings, side.Keys = keys.Warnings, keys.Fingerprints()
		return side, nil
	case readyVerb:
		return s.readiness(), nil
	case inspectVerb:
		return inspect.Look(ctx, s.Node.Replica, q.Inspect)
	case verifyVerb:
		return s.Node.VerifyRun(ctx, q.Run)
	case sessionsVerb, endSessionsVerb:
		return s.ownSessions(q.Sessions, q.Verb == endSessionsVerb), nil
	case lockVerb:
		return s.lockHere(q.Lock)
	case lossVerb:
		return s.Node.LostMail(ctx, q.Account)
	case acknowledgeVerb:
		return s.Node.Acknowledge(ctx, q.Account, false)
	}
	return nil, fmt.Errorf("this release doesn't know %q", q.Verb)
}

// answerPeer answers over the link.
func (s *server) answerPeer(ctx context.Context, request []byte) ([]byte, error) {
	var q question
	if err := json.Unmarshal(request, &q); err != nil {
		return nil, err
	}
	if d := s.Node.Disk(); q.Side != d.Side || q.Pair != d.Pair && q.Pair != 0 && d.Pair != 0 {
		return nil, errors.New("that is not the peer's admin port; set admin.peer to see both sides while they are apart")
	}
	result, err := s.answerSelf(ctx, q)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// answerOverHTTP is answerPeer for a peer that asks our admin port, as it does while apart.
func (s *server) answerOverHTTP(ctx context.Context, r *http.Request) (json.RawMessage, error) {
	request, err := io.ReadAll(io.LimitReader(r.Body, maxQuestion))
	if err != nil {
		return nil, err
	}
	return s.answerPeer(ctx, request)
}

func (s *server) askPeer(ctx context.Context, q question, result any) error {
	request, err := json.Marshal(q)
	if err != nil {
		return err
	}
	answer, err := s.Node.AskPeer(ctx, request)
	if errors.Is(err, replica.ErrApart) {
		return s.Peer().call(ctx, http.MethodPost, "/api/side", request, result)
	} else if err != nil {
		return err
	}
	return json.Unmarshal(answer, result)
}

// askBoth returns side a's answer and side b's. T must be the type of the verb's.
func askBoth[T any](ctx context.Context, s *server, q question) (answers [2]T, errs [2]error) {
	disk := s.Node.Disk()
	q.Side, q.Pair = disk.Side.Peer(), disk.Pair
	var asking sync.WaitGroup
	asking.Go(func() { errs[q.Side] = s.askPeer(ctx, q, &answers[q.Side]) })
	own, err := s.answerSelf(ctx, q)
	answers[disk.Side], _ = own.(T)
	errs[disk.Side] = err
	asking.Wait()
	return answers, errs
}
