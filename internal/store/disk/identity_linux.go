package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// getVersionRequest is FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS only in its type byte.
const getVersionRequest = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8

// readIdentity returns the zero value on a file system whose inode numbers may change with each mount.
func readIdentity(file vfs.File) (identity fileIdentity, err error) {
	if file.Fd() == vfs.InvalidFd {
		return identity, nil
	}
	descriptor := int(file.Fd())
	var system unix.Statfs_t
	var status unix.Stat_t
	if err := unix.Fstatfs(descriptor, &system); err != nil {
		return identity, err
	}
	switch uint32(system.Type) {
	case unix.FUSE_SUPER_MAGIC, unix.V9FS_MAGIC, unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return identity, nil
	}
	if err := unix.Fstat(descriptor, &status); err != nil {
		return identity, err
	}
	identity.inode = status.Ino
	var extended unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
		identity.birthTime = uint64(extended.Btime.Sec)*1e9 + uint64(extended.Btime.Nsec)
	}
	if generation, err := unix.IoctlGetInt(descriptor, getVersionRequest); err == nil {
		identity.generation = uint64(generation)
	}
	return identity, nil
}
