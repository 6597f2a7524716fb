package front

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/ports"
)

const (
	askPatience = 10 * time.Second
	maxIdle     = 256 // connections to each of its ports
)

// Router is a `twinbox route`, and the means to ask it what Postfix and nginx do. It is safe for concurrent use.
type Router struct {
	*program
	Socketmap, HTTP string
	// Loading is how long it took to be ready.
	Loading time.Duration

	state string
	idle  chan socketmap
	web   *http.Client
}

type socketmap struct {
	net.Conn
	in *bufio.Reader
}

// StartRouter adds free ports to a `twinbox route` command, runs that, and waits until it is ready.
func StartRouter(ctx context.Context, cmd *exec.Cmd) (*Router, error) {
	socketmapAddress, err := ports.Reserve()
	httpAddress, noPort := ports.Reserve()
	if err := errors.Join(err, noPort); err != nil {
		return nil, err
	}
	r := &Router{Socketmap: socketmapAddress, HTTP: httpAddress, idle: make(chan socketmap, maxIdle),
		web: &http.Client{Timeout: askPatience, Transport: &http.Transport{MaxIdleConnsPerHost: maxIdle}}}
	cmd.Args = append(cmd.Args, "--socketmap", r.Socketmap, "--http", r.HTTP)
	state, err := os.MkdirTemp("", "router") // for its cache, unless the command names one
	if err != nil {
		return nil, err
	}
	cmd.Env = append(cmd.Environ(), "STATE_DIRECTORY="+state)
	began := time.Now()
	if r.program, err = launch(cmd); err != nil {
		return nil, errors.Join(err, os.Remove(state))
	}
	r.state = state
	err = r.await(ctx, func() error {
		_, err := r.get("/readyz", nil)
		return err
	})
	r.Loading = time.Since(began)
	return r, err
}

// Close stops it, and returns all that it has printed.
func (r *Router) Close() string {
	defer os.RemoveAll(r.state)
	return r.program.Close()
}

// LMTP returns the two servers for a recipient, the better one first.
func (r *Router) LMTP(recipient string) (servers [2]string, err error) {
	var c socketmap
	select {
	case c = <-r.idle:
	default:
		if c.Conn, err = net.DialTimeout("tcp", r.Socketmap, askPatience); err != nil {
			return servers, err
		}
		c.in = bufio.NewReader(c.Conn)
	}
	reply, err := c.ask("transport " + recipient)
	if err != nil {
		c.Close()
		return servers, err
	}
	select {
	case r.idle <- c:
	default:
		c.Close()
	}
	both, ok := strings.CutPrefix(reply, "OK lmtp:inet:")
	if !ok {
		return servers, fmt.Errorf("the router says %q", reply)
	}
	servers[0], servers[1], _ = strings.Cut(both, ", ")
	return servers, nil
}

func (c socketmap) ask(request string) (string, error) {
	_ = c.SetDeadline(time.Now().Add(askPatience)) // on a closed connection the write fails too
	if _, err := fmt.Fprintf(c, "%d:%s,", len(request), request); err != nil {
		return "", err
	}
	var length int
	if _, err := fmt.Fscanf(c.in, "%d:", &length); err != nil {
		return "", err
	}
	reply := make([]byte, length+len(","))
	_, err := io.ReadFull(c.in, reply)
	return string(reply[:length]), err
}

// IMAP returns the IP address and port of a user's server.
func (r *Router) IMAP(user string) (string, error) {
	h, err := r.get("/auth", http.Header{"Auth-Protocol": {"imap"}, "Auth-User": {user}})
	if err == nil && h.Get("Auth-Status") != "OK" {
		err = fmt.Errorf("the router says %q", h.Get("Auth-Status"))
	}
	return net.JoinHostPort(h.Get("Auth-Server"), h.Get("Auth-Port")), err
}

func (r *Router) get(path string, h http.Header) (http.Header, error) {
	request, err := http.NewRequest(http.MethodGet, "http://"+r.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	for name, values := range h {
		request.Header[name] = values
	}
	response, err := r.web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the router says %q", text)
	}
	return response.Header, err
}
