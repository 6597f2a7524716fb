package manage

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"

	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/ops/admin"
)

// Path is where the admin port takes a Request. The answer is a Line of JSON for each result, as they come.
const Path = "/api/mail"

// ServeHTTP must be behind access.Need.
func (s Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request Request
	decoder := json.NewDecoder(io.LimitReader(r.Body, 1<<20))
	decoder.DisallowUnknownFields() // to pass over a later release's condition would expunge more
	err := decoder.Decode(&request)
	if err == nil {
		err = request.Check()
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	j := job{Server: s, Request: request, client: maillog.NewClient("admin", net.TCPAddrFromAddrPort(from)), operator: access.CallerOf(r.Context()).Name}
	j.audit(r.Context())
	w.WriteHeader(http.StatusOK)
	out, connection := json.NewEncoder(w), http.NewResponseController(w)
	j.emit = func(line Line) { // a caller that has gone ends the request's context
		_ = out.Encode(line)
		_ = connection.Flush()
	}
	names := j.names()
	if j.run(r.Context(), names); r.Context().Err() == nil { // a server that is stopping has not got to the end
		j.emit(Line{End: true, Accounts: names})
	}
}

func (j job) audit(ctx context.Context) {
	access.Describe(ctx, "mail "+string(j.Verb))
	if j.All {
		access.Note(ctx, "accounts", "all")
	} else {
		access.Note(ctx, "account", j.Account)
	}
	if j.Verb == SetRights {
		access.Note(ctx, "user", j.Who)
		access.Note(ctx, "rights", j.Rights)
	}
	if j.DryRun {
		access.Note(ctx, "dry_run", true)
	}
	access.Note(ctx, "session", j.client.Session)
}

// Client asks one server's admin port.
type Client admin.Client

// Do passes each result to visit.
func (c Client) Do(ctx context.Context, r Request, visit func(Line)) error {
	_, err := c.Cover(ctx, r, visit)
	return err
}

// Cover is Do, and returns the accounts that the server has dealt with or named a problem for.
func (c Client) Cover(ctx context.Context, r Request, visit func(Line)) (accounts []string, _ error) {
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	answer, err := admin.Client(c).Open(ctx, http.MethodPost, Path, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	for in := json.NewDecoder(answer); ; {
		var line Line
		if err := in.Decode(&line); err != nil {
			return nil, fmt.Errorf("%s broke off, and may have done more than is listed; the command can be run again (%w)", c.Address, err)
		} else if line.End {
			return line.Accounts, nil
		}
		visit(line)
	}
}
