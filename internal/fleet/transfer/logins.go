package transfer

import (
	"context"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/lastlogin"
	"twinbox.dev/twinbox/internal/frontend/access"
)

// LoginsRequest asks a pair when its accounts last logged in.
type LoginsRequest struct {
	Name    string                     // "" is all
	Earlier map[string]lastlogin.Times // by name: logins to another server, which the pair is to note first
}

// LastLogin is one account's.
type LastLogin struct {
	Name  string
	Times lastlogin.Times
}

const loginsPatience = time.Minute

// ServeLogins serves LastLogins. names returns those of all the pair's accounts.
func ServeLogins(m *Mux, book *lastlogin.Book, accounts *auth.Accounts, names func() []string) {
	m.Handle("accounts/last-login", func(ctx context.Context, r Reader, w *Writer) error {
		var request LoginsRequest
		if err := r.Read(&request, nil); err != nil {
			return err
		}
		access.Describe(ctx, "account last-login")
		wanted, key := []string{request.Name}, ""
		if request.Name == "" {
			wanted = names()
		} else {
			var err error
			key, err = accounts.KeyOf(request.Name)
			if err != nil {
				return fmt.Errorf("%s: %w", request.Name, err)
			}
		}
		ctx, cancel := context.WithTimeout(ctx, loginsPatience)
		defer cancel()
		unheard := book.Hear(ctx, key)
		var all []LastLogin
		for _, name := range wanted {
			key, err := accounts.KeyOf(name)
			if err != nil { // it has just gone
				continue
			}
			if earlier, found := request.Earlier[name]; found {
				book.Put(key, earlier)
			}
			all = append(all, LastLogin{name, book.Get(key)})
		}
		err := w.Record(all)
		if err == nil && unheard != nil {
			err = fmt.Errorf("the other side may have had later logins, and can't be asked: %w", unheard)
		}
		return err
	})
}

// LastLogins returns them in the order of their names. With an error they are what one side knows, if any.
func (c Client) LastLogins(ctx context.Context, request LoginsRequest) (all []LastLogin, err error) {
	err = c.Ask(ctx, "accounts/last-login", request, &all)
	return all, err
}
