package authority

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

const knockPatience = 3 * time.Second

// checkPeerPorts fails if the port at which one of etcd's members hears the others would let a host in. Roles don't apply there.
// It knocks with the router's certificate, which is of the same kind. A port that it can't reach passes.
func (f Folder) checkPeerPorts(ctx context.Context, root directory.Root) error {
	ports, err := root.PeerURLs(ctx)
	if err != nil {
		return err
	}
	credential, err := tls.LoadX509KeyPair(f.Path(directory.RouterUser+".pem"), f.Path(directory.RouterUser+".pem"))
	if err != nil {
		return err
	}
	// Nothing is sent or believed, so it doesn't matter who answers.
	knock := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{credential}, InsecureSkipVerify: true}}
	for _, port := range ports {
		u, err := url.Parse(port)
		if err != nil || u.Scheme == "http" && config.IsLoopback(u.Hostname()) {
			continue
		}
		if u.Scheme == "http" || answers(ctx, knock, u.JoinPath("version")) {
			return fmt.Errorf("any host could pose as a member of etcd at %s, and rewrite the directory: "+
				"restart the members in turn with the --peer- options of docs/runbook/deploy-a-fleet.md, such as --peer-cert-allowed-cn %s", port, MemberName)
		}
	}
	return nil
}

func answers(ctx context.Context, via http.RoundTripper, u *url.URL) bool {
	ctx, cancel := context.WithTimeout(ctx, knockPatience)
	defer cancel()
	response, err := via.RoundTrip((&http.Request{Method: http.MethodGet, URL: u, Header: http.Header{}}).WithContext(ctx))
	return err == nil && response.Body.Close() == nil
}
