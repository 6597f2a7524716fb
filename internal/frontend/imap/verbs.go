package imap

import (
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/proxy"
)

// A verb is one IMAP command: how it is read, when it is allowed, and what it does.
type verb struct {
	syntax command.Syntax
	needs  stage
	tells  telling
	run    handler
	then   func(*session) // after its OK has been written
}

// A stage is a session's state (RFC 9051, section 3).
type stage uint8

const (
	anyStage stage = iota
	anonymous
	loggedIn // with a folder selected or not
	selected
)

// A telling says whether a command that has succeeded reports the changes in the selected folder.
type telling uint8

const (
	noNews telling = iota
	alsoNews
	onlyNews // it has no other purpose, so it fails if that does
)

type request struct {
	tag string
	command.Command
}

// A handler returns the response code for the tagged OK, if there is one.
type handler func(*session, request) (code string, err error)

// verbs has every command. It is filled in init, as some handlers lead back to it.
var verbs map[string]verb

func init() {
	bare, folder := command.NoArguments, command.FolderSyntax
	nothing := do(func(*session) {})
	acl := plain(func(s *session, r request) error { return s.executeACL(r.Name, r.Args.(command.ACL)) })
	verbs = map[string]verb{
		"NOOP":       {syntax: bare, tells: onlyNews, run: nothing},
		"CAPABILITY": {syntax: bare, run: do(func(s *session) { s.out.Linef("* CAPABILITY %s", s.capabilities()) })},
		"ID":         {syntax: command.IDSyntax, run: do((*session).id)},
		"LOGOUT":     {syntax: bare, run: do(func(s *session) { s.hangUp("Logging out") })},

		"STARTTLS":     {syntax: bare, needs: anonymous, run: try((*session).mayStartTLS), then: func(s *session) { s.startTLS(s.srv.opts.TLS) }},
		proxy.PairTLS:  {syntax: bare, needs: anonymous, run: try(func(s *session) error { return s.hop.mayStartPairTLS() }), then: func(s *session) { s.hop.startPairTLS() }},
		"LOGIN":        {syntax: command.LoginSyntax, needs: anonymous, run: private(coded(func(s *session, c command.Login) (string, error) { return s.login(c.User, "", c.Password) }))},
		"AUTHENTICATE": {syntax: command.AuthenticateSyntax, needs: anonymous, run: private(coded((*session).authenticate))},

		"ENABLE":       {syntax: command.EnableSyntax, needs: loggedIn, run: with(func(s *session, c command.Enable) error { s.enable(c); return nil })},
		"NAMESPACE":    {syntax: bare, needs: loggedIn, run: do((*session).listNamespaces)},
		"SELECT":       {syntax: command.SelectSyntax, needs: loggedIn, run: coded(func(s *session, c command.Select) (string, error) { return s.selectFolder(c, false) })},
		"EXAMINE":      {syntax: command.SelectSyntax, needs: loggedIn, run: coded(func(s *session, c command.Select) (string, error) { return s.selectFolder(c, true) })},
		"CREATE":       {syntax: command.CreateSyntax, needs: loggedIn, run: coded((*session).create)},
		"DELETE":       {syntax: folder, needs: loggedIn, run: with((*session).delete)},
		"RENAME":       {syntax: command.RenameSyntax, needs: loggedIn, run: with((*session).rename)},
		"SUBSCRIBE":    {syntax: folder, needs: loggedIn, run: with(func(s *session, c command.Folder) error { return s.subscribe(c, true) })},
		"UNSUBSCRIBE":  {syntax: folder, needs: loggedIn, run: with(func(s *session, c command.Folder) error { return s.subscribe(c, false) })},
		"LIST":         {syntax: command.ListSyntax, needs: loggedIn, run: with(func(s *session, c command.List) error { return s.list(c, false) })},
		"LSUB":         {syntax: command.LsubSyntax, needs: loggedIn, run: with(func(s *session, c command.List) error { return s.list(c, true) })},
		"STATUS":       {syntax: command.StatusSyntax, needs: loggedIn, tells: alsoNews, run: with((*session).status)},
		"APPEND":       {syntax: command.AppendSyntax, needs: loggedIn, tells: alsoNews, run: coded((*session).appendMessages)},
		"COMPRESS":     {syntax: command.CompressSyntax, needs: loggedIn, run: try((*session).mayCompress), then: (*session).startCompressing},
		"IDLE":         {syntax: bare, needs: loggedIn, tells: alsoNews, run: try((*session).idle)},
		"GETQUOTA":     {syntax: folder, needs: loggedIn, run: with((*session).getQuota)},
		"GETQUOTAROOT": {syntax: folder, needs: loggedIn, run: with((*session).getQuotaRoot)},
		"SETQUOTA":     {syntax: command.SetQuotaSyntax, needs: loggedIn, run: try(func(*session) error { return no("[NOPERM] Only the operator can set a quota") })},
		"SETACL":       {syntax: command.ACLSyntax, needs: loggedIn, tells: alsoNews, run: acl},
		"DELETEACL":    {syntax: command.ACLSyntax, needs: loggedIn, tells: alsoNews, run: acl},
		"GETACL":       {syntax: command.ACLSyntax, needs: loggedIn, run: acl},
		"LISTRIGHTS":   {syntax: command.ACLSyntax, needs: loggedIn, run: acl},
		"MYRIGHTS":     {syntax: command.ACLSyntax, needs: loggedIn, run: acl},

		"CHECK":    {syntax: bare, needs: selected, tells: onlyNews, run: nothing},
		"UNSELECT": {syntax: bare, needs: selected, run: do(func(s *session) { s.view = nil })},
		"CLOSE":    {syntax: bare, needs: selected, run: try((*session).closeFolder)},
		"EXPUNGE":  onMessages(command.ExpungeSyntax, plain(func(s *session, r request) error { return s.expunge(r.Args.(command.Expunge), r.UID) })),
		"MOVE":     onMessages(command.CopySyntax, plain(func(s *session, r request) error { return s.move(r.Args.(command.Copy), r.UID) })),
		"COPY":     {syntax: command.CopySyntax.OrByUID(), needs: selected, run: byUID((*session).copyMessages)},
		"FETCH":    onMessages(command.FetchSyntax, byUID((*session).fetch)),
		"STORE":    onMessages(command.StoreSyntax, byUID((*session).store)),
		"THREAD":   onMessages(command.ThreadSyntax, byUID((*session).thread)),
		"SEARCH":   onMessages(command.SearchSyntax, tagged((*session).search)),
		"SORT":     onMessages(command.SortSyntax, tagged((*session).sort)),
	}
}

func onMessages(syntax command.Syntax, run handler) verb {
	return verb{syntax: syntax.OrByUID(), needs: selected, tells: alsoNews, run: run}
}

func (s *session) mayStartTLS() error {
	if !s.offersTLS() {
		return bad("TLS is already on, or the server has no certificate")
	}
	return nil
}

func private(run handler) handler {
	return func(s *session, r request) (string, error) {
		if !s.conn.private(s.srv.opts.PlainFrom) {
			return "", no("[PRIVACYREQUIRED] Passwords are accepted only over TLS")
		}
		return run(s, r)
	}
}

// The rest make a handler of a method, by what that takes and returns.

func plain(f func(*session, request) error) handler {
	return func(s *session, r request) (string, error) { return "", f(s, r) }
}

func do(f func(*session)) handler {
	return plain(func(s *session, _ request) error { f(s); return nil })
}

func try(f func(*session) error) handler {
	return plain(func(s *session, _ request) error { return f(s) })
}

func with[T any](f func(*session, T) error) handler {
	return plain(func(s *session, r request) error { return f(s, r.Args.(T)) })
}

func coded[T any](f func(*session, T) (string, error)) handler {
	return func(s *session, r request) (string, error) { return f(s, r.Args.(T)) }
}

func byUID[T any](f func(*session, T, bool) (string, error)) handler {
	return func(s *session, r request) (string, error) { return f(s, r.Args.(T), r.UID) }
}

func tagged[T any](f func(*session, string, T, bool) (string, error)) handler {
	return func(s *session, r request) (string, error) { return f(s, r.tag, r.Args.(T), r.UID) }
}
