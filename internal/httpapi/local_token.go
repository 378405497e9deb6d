package httpapi

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/url"
	"os"
	"runtime"
	"strings"
	"time"
)

// A process gives its local token to every program that connects to a Unix socket
// named after the TCP address of its API. A proxy for that address never sees the token.

const (
	localTokenLength = 2 * sha256.Size
	// localTokenTimeout bounds the wait for a process that is paused.
	localTokenTimeout = 10 * time.Second
	acceptRetryDelay  = 100 * time.Millisecond
	// wildcardHost names the socket of an API that listens on every address.
	wildcardHost = "*"
)

// tokenSocketPrefix selects Linux's abstract namespace, which has the scope of a loopback address.
var tokenSocketPrefix = map[bool]string{true: "@wayfern-api-", false: "/tmp/wayfern-api-"}[runtime.GOOS == "linux"]

// getLocalToken returns "" if local programs get no token. The result outlasts a
// restart, does not reveal Token, and is revoked by a change of Token or IsTokenRequired.
func (c *Config) getLocalToken() string {
	if c.Token == "" || c.IsTokenRequired {
		return ""
	}
	hash := sha256.Sum256([]byte("wayfern local token " + c.Token))
	return hex.EncodeToString(hash[:])
}

// ServeLocalToken serves the local token of the API that has bound address, until stop is called.
func ServeLocalToken(address net.Addr, config Config) (stop func(), err error) {
	token := config.getLocalToken()
	if token == "" {
		return func() {}, nil
	}
	host, port, err := net.SplitHostPort(address.String())
	if err != nil {
		return nil, err
	}
	if net.ParseIP(host).IsUnspecified() {
		host = wildcardHost
	}
	listener, err := listenOnTokenSocket(tokenSocketPrefix + host + ":" + port)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			if conn, err := listener.Accept(); err == nil {
				_, _ = io.WriteString(conn, token) // fits the socket's buffer, and fails only if the caller has closed
				_ = conn.Close()
			} else if errors.Is(err, net.ErrClosed) {
				return
			} else {
				time.Sleep(acceptRetryDelay)
			}
		}
	}()
	return func() { _ = listener.Close() }, nil
}

func listenOnTokenSocket(name string) (net.Listener, error) {
	if strings.HasPrefix(name, "@") {
		return net.Listen("unix", name)
	}
	_ = os.Remove(name) // the file of a crashed process; Listen reports one that remains
	listener, err := net.Listen("unix", name)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(name, 0o666); err != nil { //nolint:gosec // the token is for every local user
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// listTokenSockets returns the possible sockets of the API at target. It returns
// none for another host, which must not receive the token of a local process.
func listTokenSockets(target *url.URL) (names []string) {
	var hosts []string
	switch ip, err := netip.ParseAddr(target.Hostname()); {
	case target.Scheme != "http":
	case strings.EqualFold(target.Hostname(), "localhost") || ip.IsUnspecified():
		hosts = []string{"127.0.0.1", "::1", wildcardHost}
	case err == nil && isOwnAddress(ip):
		hosts = []string{ip.Unmap().String(), wildcardHost}
	}
	port := target.Port()
	if port == "" {
		port = "80"
	}
	for _, host := range hosts {
		names = append(names, tokenSocketPrefix+host+":"+port)
	}
	return names
}

// isOwnAddress asks the routing table, since a local route can have addresses of no interface. It sends nothing.
func isOwnAddress(ip netip.Addr) bool {
	if ip.IsLoopback() {
		return true
	}
	const discardPort = 9
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, discardPort)))
	if err != nil {
		return false
	}
	defer conn.Close()
	source, _ := conn.LocalAddr().(*net.UDPAddr)
	return source.AddrPort().Addr().Unmap() == ip.Unmap()
}

// fetchLocalToken returns "" unless the API is on this host and serves a local token.
func (c *Client) fetchLocalToken(ctx context.Context) string {
	names := listTokenSockets(c.target)
	token := readLocalToken(ctx, names)
	if token == "" && len(names) > 0 {
		// With an inherited listener, this request waits until a restart has opened the socket again.
		if _, err := c.GetStatus(ctx); err == nil {
			token = readLocalToken(ctx, names)
		}
	}
	return token
}

func readLocalToken(ctx context.Context, names []string) string {
	ctx, cancel := context.WithTimeout(ctx, localTokenTimeout)
	defer cancel()
	for _, name := range names {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", name)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		token := make([]byte, localTokenLength)
		_, err = io.ReadFull(conn, token)
		_, _ = stop(), conn.Close()
		if err == nil {
			return string(token)
		}
	}
	return ""
}
