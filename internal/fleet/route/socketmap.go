package route

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Postfix's socketmap protocol is in socketmap_table(5): a netstring each way.
const (
	maxRequest     = 10_000
	maxConnections = 10_000
	requestTimeout = 10 * time.Second
	socketmapIdle  = 5 * time.Minute // Postfix hangs up long before
)

func (r *Router) serveSocketmap(ctx context.Context, l net.Listener) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	slots := make(chan struct{}, maxConnections)
	for {
		slots <- struct{}{}
		conn, err := l.Accept()
		if err != nil {
			return
		}
		sessions.Go(func() {
			defer func() { <-slots }()
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			r.converse(conn)
		})
	}
}

func (r *Router) converse(conn net.Conn) {
	in := bufio.NewReader(conn)
	for {
		_ = conn.SetDeadline(time.Now().Add(socketmapIdle))
		request, err := readNetstring(in)
		if err != nil {
			return
		}
		table, key, _ := strings.Cut(request, " ")
		reply := r.lookup(table, key)
		if _, err := fmt.Fprintf(conn, "%d:%s,", len(reply), reply); err != nil {
			return
		}
	}
}

func readNetstring(in *bufio.Reader) (string, error) {
	digits, err := in.ReadSlice(':')
	if err != nil {
		return "", err
	}
	length, err := strconv.Atoi(string(digits[:len(digits)-1]))
	if err != nil || length < 0 || length > maxRequest {
		return "", errors.New("bad length")
	}
	text := make([]byte, length+1)
	if _, err := io.ReadFull(in, text); err != nil || text[length] != ',' {
		return "", errors.New("no comma at the end")
	}
	return string(text[:length]), nil
}

// lookup answers for two tables: "mailbox" says whether an address exists, and "transport" where its mail goes.
//
// Postfix asks for a transport before it has expanded its own aliases and lists, and for every sender too. There NOTFOUND only means
// "use the default": a pair, which defers what isn't its own. So that is the answer for any address that has no place, for whatever reason.
func (r *Router) lookup(table, address string) string {
	const notFound = "NOTFOUND "
	switch {
	case table != "transport" && table != "mailbox":
		return `PERM the tables are "transport" and "mailbox"`
	case table == "transport" && r.atlas.Foreign(address):
		return notFound // without waiting for the directory
	}
	const tryLater = "TEMP the directory can't be asked now; try again later"
	account, _, err := r.addresses.Lookup(address)
	switch {
	case errors.Is(err, auth.ErrUnknown), err != nil && table == "transport" && r.atlas.HasCopy():
		return notFound
	case err != nil:
		return tryLater
	case table == "mailbox":
		return "OK " + account.Name
	}
	sides, _, err := r.sides(account.Name)
	if err != nil {
		return tryLater
	}
	return "OK lmtp:inet:" + sides[0].LMTP + ", " + sides[1].LMTP
}
