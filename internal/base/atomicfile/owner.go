package atomicfile

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteWithDirectoryOwner is Write for a directory that other users write to. It applies InheritOwner.
// A file that would still belong to root keeps the owner of the file that it replaces.
func WriteWithDirectoryOwner(path string, data []byte, mode fs.FileMode) error {
	return WriteFunc(path, mode, func(writer io.Writer) error {
		file := writer.(*os.File)
		if _, err := file.Write(data); err != nil {
			return err
		}
		if err := InheritOwner(file.Fd(), filepath.Dir(path)); err != nil {
			return err
		}
		created, err := file.Stat()
		if err != nil || getOwnerID(created) != 0 || os.Geteuid() != 0 {
			return err
		}
		if replaced, err := os.Lstat(path); err == nil && replaced.Mode().IsRegular() && getOwnerID(replaced) != 0 {
			return file.Chown(getOwnerID(replaced), -1)
		}
		return nil
	})
}

func getOwnerID(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// InheritOwner keeps the new file at descriptor usable for the writers of directory, if root created it. The file gets
// the owner and group of directory. If that owner is root, a group that can write gets the owner's permissions,
// as does each writer in the directory's ACL.
func InheritOwner(descriptor uintptr, directory string) error {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 && info.Mode()&syscall.S_IWGRP == 0 {
		return nil
	}
	if err := syscall.Fchown(int(descriptor), int(owner.Uid), int(owner.Gid)); err != nil || owner.Uid != 0 {
		return os.NewSyscallError("fchown", err)
	}
	var status syscall.Stat_t
	if err := syscall.Fstat(int(descriptor), &status); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	if err := inheritACL(int(descriptor), directory); err != nil {
		return err
	}
	defaultMask, err := getDefaultMask(directory)
	if err != nil {
		return err
	}
	mode := fs.FileMode(status.Mode &^ syscall.S_IFMT)
	groupMode := (mode & syscall.S_IRWXU >> 3) & info.Mode() & defaultMask
	return os.NewSyscallError("fchmod", syscall.Fchmod(int(descriptor), uint32(mode|groupMode)))
}
