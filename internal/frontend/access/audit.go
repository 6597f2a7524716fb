package access

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"path"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The console asks again every second. The same look is logged once in this time.
	repeatAfter = time.Minute
	maxLooks    = 1000
	maxValue    = 300 // of whatever a caller has chosen
)

// Audit logs that somebody has done something to mail or accounts, whatever the log's level.
func Audit(log *slog.Logger, attrs ...any) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add(attrs...)
	_ = log.Handler().Handle(context.Background(), record) // there is nowhere else to tell
}

type auditLog struct {
	log      *slog.Logger
	refusals *rate.Limiter // of strangers, who could otherwise fill the disk

	mu    sync.Mutex
	since time.Time
	looks map[string]bool
}

func newAuditLog(log *slog.Logger) *auditLog {
	return &auditLog{log: log, refusals: rate.NewLimiter(1, 20)}
}

func (a *auditLog) seenLately(look string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.since) > repeatAfter || len(a.looks) >= maxLooks {
		a.since, a.looks = time.Now(), map[string]bool{}
	}
	seen := a.looks[look]
	a.looks[look] = true
	return seen
}

type visitKey struct{}

// A visit is one request that has passed the gate.
type visit struct {
	audit  *auditLog
	caller Caller
	from   netip.Addr

	action  string
	routine bool
	details []any
}

func visitOf(ctx context.Context) *visit {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		return v
	}
	return new(visit) // it has passed no gate, so it is a stranger's
}

// Describe gives the audit log the operator's word for a request, in place of the last part of its path.
// Like Note, it must come before the answer, and from the goroutine that writes that.
func Describe(ctx context.Context, action string) { visitOf(ctx).action = action }

// Routine is Describe for a request that comes every few seconds, and is logged once a minute.
func Routine(ctx context.Context, action string) {
	v := visitOf(ctx)
	v.action, v.routine = action, true
}

// Note tells the audit log what a request concerns, or how it has failed. It knows the URL's account and folder by itself.
func Note(ctx context.Context, key string, value any) {
	v := visitOf(ctx)
	v.details = append(v.details, key, clip(fmt.Sprint(value)))
}

func clip(text string) string { return text[:min(len(text), maxValue)] }

// audited writes a request's line in the audit log before the first byte of its answer.
type audited struct {
	http.ResponseWriter
	visit   *visit
	request *http.Request
	done    bool
}

func (v *visit) watch(w http.ResponseWriter, r *http.Request) *audited {
	for _, key := range []string{"account", "folder"} {
		if value := r.URL.Query().Get(key); value != "" {
			Note(r.Context(), key, value)
		}
	}
	return &audited{ResponseWriter: w, visit: v, request: r, done: v.audit == nil}
}

func (a *audited) WriteHeader(code int) {
	a.report(code)
	a.ResponseWriter.WriteHeader(code)
}

func (a *audited) Write(p []byte) (int, error) {
	a.report(http.StatusOK)
	return a.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (a *audited) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *audited) report(code int) {
	if a.done {
		return
	}
	a.done = true
	v, r := a.visit, a.request
	line := append([]any{"action", cmp.Or(v.action, clip(path.Base(r.URL.Path)))}, v.details...)
	line = append(line, "who", cmp.Or(v.caller.Name, "unknown"), "from", v.from.String(), "agent", clip(r.UserAgent()), "status", code)
	switch {
	case (r.Method == http.MethodGet || v.routine) && v.audit.seenLately(fmt.Sprintf("%q", line)):
	case v.caller.Role < Backup && !v.audit.refusals.Allow():
	default:
		Audit(v.audit.log, line...)
	}
}
