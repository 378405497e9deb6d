package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
)

// inheritedDescriptor is the first descriptor of systemd's socket activation.
const inheritedDescriptor = 3

// openAPIListener returns the TCP socket that the process has inherited by socket activation,
// or else listens on address. An inherited socket queues connections during a restart.
func openAPIListener(address string) (net.Listener, error) {
	if !hasInheritedSocket() {
		return net.Listen("tcp", address)
	}
	if count := os.Getenv("LISTEN_FDS"); count != "1" {
		return nil, fmt.Errorf("LISTEN_FDS is %q, expected 1 inherited socket", count)
	}
	file := os.NewFile(inheritedDescriptor, "inherited socket")
	listener, err := net.FileListener(file)
	if err != nil {
		return nil, err
	}
	_ = file.Close() // the listener has a duplicate
	if _, isTCP := listener.(*net.TCPListener); !isTCP {
		return nil, errors.Join(fmt.Errorf("the inherited socket is of type %s, expected tcp", listener.Addr().Network()), listener.Close())
	}
	return listener, nil
}

func hasInheritedSocket() bool { return os.Getenv("LISTEN_PID") == strconv.Itoa(os.Getpid()) }
