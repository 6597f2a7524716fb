package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
)

// The users of a fleet's own services. Each has the role of its name.
const (
	RootUser   = "root"
	RouterUser = "router"
	ClerkUser  = "clerk"
	HealerUser = "healer"
	joinRole   = "join"
)

// Root is the directory as only its root may use it.
type Root struct{ Client *Client }

// A role is some prefixes. All but the token's go with the router's.
type role struct {
	name         string
	read, change []string
}

var serviceRoles = []role{
	{RouterUser, []string{idKey, pairKey, publicKey, placeKey}, nil},
	{ClerkUser, nil, []string{placeKey, portionKey, moveKey, stepKey}},
	{HealerUser, []string{hostKey, wishKey, settingsKey}, []string{orderKey}}, // and each pair's record
	{joinRole, []string{idKey, badgeKey + hostKind}, []string{askKey + joinKind}},
}

func hostRole(host string) role {
	return role{"host:" + host, []string{hostKey, orderKey, wishKey, settingsKey, badgeKey, rotationKey}, []string{hostKey + host + "/", askKey + hostKind + host + "/"}}
}

func pairRole(pair string) role {
	own := pair + "/"
	return role{"pair:" + pair, []string{portionKey + own, renamedKey}, []string{publicKey + own, witnessKey + own, removedKey + own, stepKey + own}}
}

// IsDenied reports whether etcd's roles have refused a request.
func IsDenied(err error) bool { return errors.Is(err, rpctypes.ErrPermissionDenied) }

// ErrUnguarded is for an etcd that lets every client do everything.
var ErrUnguarded = errors.New("its authentication is off, so any of its clients could set any password: give it roles, as docs/fleet.md says")

// checkGuarded passes an etcd on loopback. It first tries a read that no role allows, as only root may ask, and each asking is a write to etcd's log.
func checkGuarded(ctx context.Context, c *Client) error {
	if c.guarded.Load() {
		return nil
	}
	_, err := c.get(ofAnyCluster(ctx), root, etcd.WithCountOnly())
	if err == nil {
		var status *etcd.AuthStatusResponse
		err = Root{c}.manage(ctx, func(ctx context.Context) (_ any, err error) {
			status, err = c.etcd.AuthStatus(ctx)
			return status, err
		})
		if err == nil && !status.Enabled {
			return fmt.Errorf("%w: %w", errRefused, ErrUnguarded)
		}
	}
	if err != nil && !IsDenied(err) {
		return err
	}
	c.guarded.Store(true)
	return nil
}

// manage makes one call about users and roles. It takes some errors for a sign that this was done before.
func (c Root) manage(ctx context.Context, call func(context.Context) (any, error), done ...error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := call(ctx)
	if slices.ContainsFunc(done, func(e error) bool { return errors.Is(err, e) }) {
		return nil
	}
	return c.Client.explain(err)
}

func (c Root) permit(ctx context.Context, role, from, to string, how etcd.PermissionType) error {
	return c.manage(ctx, func(ctx context.Context) (any, error) {
		return c.Client.etcd.RoleGrantPermission(ctx, role, from, to, how)
	})
}

func (c Root) addRole(ctx context.Context, r role) error {
	err := c.manage(ctx, func(ctx context.Context) (any, error) { return c.Client.etcd.RoleAdd(ctx, r.name) }, rpctypes.ErrRoleAlreadyExist)
	for how, prefixes := range map[etcd.PermissionType][]string{etcd.PermissionType(etcd.PermRead): r.read, etcd.PermissionType(etcd.PermReadWrite): r.change} {
		for _, prefix := range prefixes {
			if err == nil {
				err = c.permit(ctx, r.name, prefix, etcd.GetPrefixRangeEnd(prefix), how)
			}
		}
	}
	return err
}

func (c Root) addUser(ctx context.Context, user string, roles ...string) error {
	err := c.manage(ctx, func(ctx context.Context) (any, error) {
		return c.Client.etcd.UserAddWithOptions(ctx, user, "", &etcd.UserAddOptions{NoPassword: true})
	}, rpctypes.ErrUserAlreadyExist)
	for _, role := range roles {
		if err == nil {
			err = c.manage(ctx, func(ctx context.Context) (any, error) { return c.Client.etcd.UserGrantRole(ctx, user, role) })
		}
	}
	return err
}

func (c Root) users(ctx context.Context) (names []string, _ error) {
	err := c.manage(ctx, func(ctx context.Context) (any, error) {
		r, err := c.Client.etcd.UserList(ctx)
		if err == nil {
			names = r.Users
		}
		return r, err
	})
	return names, err
}

func (c Root) deleteUsers(ctx context.Context, which func(user string) bool) error {
	users, err := c.users(ctx)
	for _, user := range users {
		if err == nil && which(user) {
			err = c.manage(ctx, func(ctx context.Context) (any, error) { return c.Client.etcd.UserDelete(ctx, user) }, rpctypes.ErrUserNotFound)
		}
	}
	return err
}

// PeerURLs returns those at which etcd's members reach each other.
func (c Root) PeerURLs(ctx context.Context) (urls []string, _ error) {
	err := c.manage(ctx, func(ctx context.Context) (any, error) {
		r, err := c.Client.etcd.MemberList(ctx)
		if err == nil {
			for _, member := range r.Members {
				urls = append(urls, member.PeerURLs...)
			}
		}
		return r, err
	})
	return urls, err
}

// Found gives a new directory its id.
func (c Root) Found(ctx context.Context) error { return c.Client.found(ctx) }

// Guard makes the roles and users of the fleet's services, and has etcd enforce them. It may be repeated.
func (c Root) Guard(ctx context.Context) error {
	users, err := c.users(ctx)
	if err != nil {
		return err
	}
	if pairs, err := c.Client.names(ctx, pairKey); err != nil {
		return err
	} else if len(pairs) > 0 && !slices.Contains(users, RootUser) {
		return fmt.Errorf("the directory has pairs, such as %s, and no users, so roles would lock those out: first give them theirs, as docs/fleet.md says", pairs[0])
	}
	err = c.addUser(ctx, RootUser, RootUser)
	for _, r := range serviceRoles {
		if err == nil {
			err = c.addRole(ctx, r)
		}
		if err == nil && r.name != joinRole {
			err = c.addUser(ctx, r.name, r.name, RouterUser)
		}
	}
	if err != nil {
		return err
	}
	return c.manage(ctx, func(ctx context.Context) (any, error) { return c.Client.etcd.AuthEnable(ctx) })
}

// AllowJoining makes the user of a token, and deletes those of all earlier ones. An open etcd has no users.
func (c Root) AllowJoining(ctx context.Context, keyID string, open bool) (user string, _ error) {
	if user = joinRole + ":" + keyID; open {
		return user, nil
	}
	if err := c.addUser(ctx, user, joinRole); err != nil {
		return "", err
	}
	return user, c.deleteUsers(ctx, func(other string) bool { return other != user && strings.HasPrefix(other, joinRole+":") })
}
