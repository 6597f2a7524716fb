package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/access"
)

// stopgap is a lock that a fleet's directory could not take.
type stopgap struct {
	Name         string
	KeepForwards bool
}

func (s *server) lockHere(g stopgap) (ended []Session, _ error) {
	if s.Lock == nil {
		return nil, errors.New("this server is in no fleet")
	}
	if err := s.Lock(g.Name, g.KeepForwards); err != nil {
		return nil, err
	}
	return s.ownSessions(SessionFilter{Account: g.Name}, true), nil
}

// lock returns a line for each side.
func (s *server) lock(ctx context.Context, r *http.Request) (said []string, _ error) {
	access.Describe(ctx, "account lock")
	query := r.URL.Query()
	ctx, cancel := context.WithTimeout(ctx, inspectPatience)
	defer cancel()
	_, errs := askBoth[[]Session](ctx, s, question{Verb: lockVerb, Lock: stopgap{query.Get("account"), query.Get("keep_forwards") == "true"}})
	for i, err := range errs {
		if err != nil {
			said = append(said, fmt.Sprintf("Side %v of %s has not locked it: %v", mailbox.Side(i), s.Pair, err))
		} else {
			said = append(said, fmt.Sprintf("Side %v of %s has locked it by itself.", mailbox.Side(i), s.Pair))
		}
	}
	return said, nil
}

// Lock has both sides lock a fleet's account by themselves, and returns what each has said.
func (c Client) Lock(ctx context.Context, name string, keepForwards bool) (said []string, err error) {
	query := url.Values{"account": {name}, "keep_forwards": {strconv.FormatBool(keepForwards)}}
	err = c.call(ctx, http.MethodPost, "/api/lock?"+query.Encode(), nil, &said)
	return said, err
}
