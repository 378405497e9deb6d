package disk

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// PrepareVolatileDirectory returns a directory in memory that only this user can write, or "" if there is none.
func PrepareVolatileDirectory() string {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id") // in case a tool saves the directory across reboots
	if err != nil {
		return ""
	}
	return prepareVolatileDirectory(fmt.Sprintf("/dev/shm/wayfern-%d-%.8s", os.Geteuid(), bootID))
}

func prepareVolatileDirectory(path string) string {
	_ = os.Mkdir(path, 0o700) // the checks below fail if that matters
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if unix.Lstat(path, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFDIR || status.Mode&0o077 != 0 || int(status.Uid) != os.Geteuid() ||
		unix.Statfs(path, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		return ""
	}
	return path
}
