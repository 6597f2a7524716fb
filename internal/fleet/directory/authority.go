package directory

import (
	"context"
	"net"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc/credentials"
)

// rereading reads ca_file for each connection, as etcd's client does only with the certificate and its key.
type rereading struct {
	credentials.TransportCredentials // from the start, for while the files can't be read
	files                            transport.TLSInfo
}

func (r rereading) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	now, err := r.files.ClientConfig()
	if err != nil {
		return r.TransportCredentials.ClientHandshake(ctx, authority, conn)
	}
	return credentials.NewTLS(now).ClientHandshake(ctx, authority, conn)
}

func (r rereading) Clone() credentials.TransportCredentials { return r }
