package atomicfile

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteWithDirectoryOwner is Write for a directory that can belong to another user. See InheritOwner.
func WriteWithDirectoryOwner(path string, data []byte, mode fs.FileMode) error {
	return WriteFunc(path, mode, func(file io.Writer) error {
		if _, err := file.Write(data); err != nil {
			return err
		}
		return InheritOwner(file.(*os.File).Fd(), filepath.Dir(path))
	})
}

// InheritOwner gives the new file at descriptor the owner and group of directory, if root created it for another user.
func InheritOwner(descriptor uintptr, directory string) error {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	return os.NewSyscallError("fchown", syscall.Fchown(int(descriptor), int(owner.Uid), int(owner.Gid)))
}
