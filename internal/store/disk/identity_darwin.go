package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func readIdentity(file vfs.File) (fileIdentity, error) {
	if file.Fd() == vfs.InvalidFd {
		return fileIdentity{}, nil
	}
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return fileIdentity{inode: status.Ino, birthTime: uint64(status.Btim.Nano())}, err
}
