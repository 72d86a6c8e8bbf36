package atomicfile

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Linux stores a POSIX ACL as a header and entries, each with a 16-bit tag, 16-bit permissions and a 32-bit ID.
const (
	aclAttribute        = "system.posix_acl_access"
	defaultACLAttribute = "system.posix_acl_default"
	aclTagMask          = 0x10
	maxACLBytes         = 64 << 10
	aclHeaderBytes      = 4
	aclEntryBytes       = 8
	aclTagOther         = 0x20
	aclAllPermissions   = 0o7
)

// inheritACL copies the ACL of directory, if any, to the new file at descriptor, with permissions only for its writers.
// The group bits of both modes are then the ACL's mask, which by itself grants nothing. A file that has inherited a
// default ACL keeps that. The caller must set the file's mode afterwards.
func inheritACL(descriptor int, directory string) error {
	if runtime.GOOS != "linux" { // An ACL of macOS does not affect the mode.
		return nil
	}
	if _, err := unix.Fgetxattr(descriptor, aclAttribute, nil); !isMissingACL(err) {
		return os.NewSyscallError("fgetxattr", err)
	}
	acl := make([]byte, maxACLBytes)
	length, err := unix.Getxattr(directory, aclAttribute, acl)
	if isMissingACL(err) {
		return nil
	} else if err != nil {
		return os.NewSyscallError("getxattr", err)
	}
	for offset := aclHeaderBytes; offset < length; offset += aclEntryBytes {
		tag, permissions := binary.LittleEndian.Uint16(acl[offset:]), acl[offset+2:offset+4]
		if tag == aclTagOther || binary.LittleEndian.Uint16(permissions) != aclAllPermissions {
			clear(permissions)
		}
	}
	return os.NewSyscallError("fsetxattr", unix.Fsetxattr(descriptor, aclAttribute, acl[:length], 0))
}

// getDefaultMask returns the mask of the default ACL of directory as group permissions, or all of them without one.
func getDefaultMask(directory string) (os.FileMode, error) {
	if runtime.GOOS != "linux" {
		return unix.S_IRWXG, nil
	}
	acl := make([]byte, maxACLBytes)
	length, err := unix.Getxattr(directory, defaultACLAttribute, acl)
	if err != nil && !isMissingACL(err) {
		return 0, os.NewSyscallError("getxattr", err)
	}
	for offset := aclHeaderBytes; offset < length; offset += aclEntryBytes {
		if binary.LittleEndian.Uint16(acl[offset:]) == aclTagMask {
			return os.FileMode(binary.LittleEndian.Uint16(acl[offset+2:])) << 3, nil
		}
	}
	return unix.S_IRWXG, nil
}

func isMissingACL(err error) bool {
	return errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported)
}
