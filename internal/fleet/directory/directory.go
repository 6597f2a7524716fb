// Package directory keeps a fleet's pairs and accounts in etcd, and says which pair holds
// which account. Servers and routers work from copies, so it is never on the mail path.
package directory

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"twinbox.dev/twinbox/internal/accounts/userdb"
	"twinbox.dev/twinbox/internal/config"
)

// The keys. Each reader's part is a range of its own, so that it watches nothing else,
// and so that etcd's roles can keep it from the password hashes of others.
const (
	root         = "/twinbox/1/"       // the number is the format's
	idKey        = root + "id"         // -> a random name, which tells this directory from a new or foreign one
	pairKey      = root + "pair/"      // pair -> Pair
	placeKey     = root + "place/"     // account -> place; written with every change of the account. Aliases too: see aliasMark
	portionKey   = root + "share/"     // pair, "/", account -> Account, under each pair that has a part in it
	domainKey    = root + "domain/"    // domain -> the pair that keeps it
	colleagueKey = root + "colleague/" // domain -> one of its accounts, which new ones join
	moveKey      = root + "move/"      // account -> nothing; the accounts that are moving
	stepKey      = root + "step/"      // pair, "/", account, " ", a random name -> Step, until a clerk has taken it
	memberKey    = root + "member/"    // member, "*", shared mailbox -> nothing
	publicKey    = root + "key/"       // pair, "/", side -> the public keys that it has announced, one to a line. Also the bulletin, and recordName
	removedKey   = root + "removed/"   // pair, "/", key -> removal; kept for good. Also the pair's notes on departures: see notePath
	sealKey      = root + "seal/"      // key -> seal of the account in its removal, which the pair could rewrite
	leftKey      = root + "left/"      // name, " ", key -> departure; kept for good
	formerKey    = root + "former/"    // name, " ", key -> the pair that has its removal
	renamedKey   = root + "renamed/"   // key -> its account's name, if that has ever changed
	joiningKey   = root + "joining/"   // pair -> nothing; it had not run in the fleet when an import began
	lockKey      = root + "lock/"      // a Lock, "/", a lease -> nothing, while a command that moves accounts runs
	witnessKey   = root + "witness/"   // pair, "/", side -> what that side last said of its disk. Also holdsPath, broughtPath, clearedPath and restoredPath
)

const (
	patience = 15 * time.Second // for one request
	maxOps   = 128              // in one transaction: the default of etcd's --max-txn-ops
	// maxBranches is for operations that are transactions themselves, whose own count against the same limit.
	maxBranches = maxOps / 2
	// maxBytes is for the records in one transaction. It leaves room for their keys within the default of etcd's --max-request-bytes.
	maxBytes = 1400 << 10
)

// ErrConflict means that somebody else has changed the record since it was read.
var ErrConflict = errors.New("the record in the directory has changed meanwhile")

// Client is safe for concurrent use.
type Client struct {
	etcd     *etcd.Client
	members  *members
	guarded  atomic.Bool // it is on loopback, or has been seen to enforce roles
	pageSize int64
	database *userdb.DB              // nil if the accounts come from none
	keyring  atomic.Pointer[Keyring] // that of a server or a router

	told         told
	listingBegan int64 // the directory's revision then, for a process that follows a database
}

// Open does not wait for the directory, and succeeds while that is away.
func Open(c config.Directory) (*Client, error) {
	if i := slices.IndexFunc(c.Endpoints, func(e string) bool { return !strings.HasPrefix(e, "https://") }); i >= 0 && !c.IsLocal() {
		return nil, fmt.Errorf(`%q must be like "https://etcd1.example.org:2379": without TLS anybody on the network could set any password`, c.Endpoints[i])
	}
	retry := backoff.DefaultConfig
	retry.MaxDelay = 5 * time.Second
	options := etcd.Config{
		Endpoints: c.Endpoints, Logger: zap.NewNop(),
		DialKeepAliveTime: 30 * time.Second, DialKeepAliveTimeout: 10 * time.Second,
		DialOptions: []grpc.DialOption{
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: patience}),
		},
	}
	if c.CAFile != "" || c.CertFile != "" {
		var err error
		files := transport.TLSInfo{TrustedCAFile: c.CAFile, CertFile: c.CertFile, KeyFile: c.KeyFile}
		if options.TLS, err = files.ClientConfig(); err != nil {
			return nil, fmt.Errorf("the certificates for the directory: %w", err)
		}
		if len(c.Endpoints) > 0 && !strings.HasPrefix(c.Endpoints[0], "http://") { // as etcd's client decides it
			options.DialOptions = append(options.DialOptions, grpc.WithTransportCredentials(rereading{credentials.NewTLS(options.TLS), files}))
		}
	}
	members := newMembers(options)
	options.DialOptions = append(slices.Clone(options.DialOptions),
		grpc.WithStatsHandler(addressing{}), grpc.WithChainUnaryInterceptor(members.callVetted, members.call, callWithLeader), grpc.WithChainStreamInterceptor(streamWithLeader))
	client, err := etcd.New(options)
	if err != nil {
		return nil, fmt.Errorf("the directory: %w", err)
	}
	go members.choose(client)
	opened := &Client{etcd: client, members: members, pageSize: pageSize}
	opened.guarded.Store(c.IsLocal())
	return opened, nil
}

// Close ends the connections.
func (c *Client) Close() { _ = c.etcd.Close() }

// txn does then if all conditions hold, and otherwise if not.
func (c *Client) txn(ctx context.Context, conditions []etcd.Cmp, then []etcd.Op, otherwise ...etcd.Op) (*etcd.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r, err := c.etcd.Txn(ctx).If(conditions...).Then(then...).Else(otherwise...).Commit()
	return r, c.explain(err)
}

// each does any number of operations, in as many transactions as that takes.
func (c *Client) each(ctx context.Context, ops []etcd.Op) error {
	for some := range slices.Chunk(ops, maxBranches) {
		if _, err := c.txn(ctx, nil, some); err != nil {
			return err
		}
	}
	return nil
}

// putNew leaves a key as it is, if it is there.
func putNew(key, value string) etcd.Op {
	return etcd.OpTxn([]etcd.Cmp{absent(key)}, []etcd.Op{etcd.OpPut(key, value)}, nil)
}

// get is linearizable: a member that is cut off from the majority gives no answer.
func (c *Client) get(ctx context.Context, key string, options ...etcd.OpOption) (*etcd.GetResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r, err := c.etcd.Get(ctx, key, options...)
	return r, c.explain(err)
}

func (c *Client) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("asking the directory at %s: %w", strings.Join(c.etcd.Endpoints(), ", "), err)
}

// found gives a new directory its id.
func (c *Client) found(ctx context.Context) error {
	_, err := c.txn(ctx, []etcd.Cmp{absent(idKey)}, []etcd.Op{etcd.OpPut(idKey, rand.Text())})
	return err
}

func absent(key string) etcd.Cmp  { return etcd.Compare(etcd.CreateRevision(key), "=", 0) }
func present(key string) etcd.Cmp { return etcd.Compare(etcd.CreateRevision(key), ">", 0) }

func unchanged(key string, revision int64) etcd.Cmp {
	return etcd.Compare(etcd.ModRevision(key), "=", revision)
}

// putFor writes a key that etcd deletes after some time.
func (c *Client) putFor(ctx context.Context, path, value string, life time.Duration) error {
	granting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lease, err := c.etcd.Grant(granting, int64(life/time.Second))
	if err != nil {
		return c.explain(err)
	}
	_, err = c.txn(ctx, nil, []etcd.Op{etcd.OpPut(path, value, etcd.WithLease(lease.ID))})
	return err
}
