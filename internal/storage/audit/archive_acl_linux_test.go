package audit

import (
	"encoding/binary"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const accessACL, defaultACL = "system.posix_acl_access", "system.posix_acl_default"

// encodeACL returns the ACL of a file with mode, in which the user ownerID has all permissions within the mask.
func encodeACL(mode fs.FileMode, groupPermissions uint32) []byte {
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range []struct{ tag, permissions, id uint32 }{
		{0x01, uint32(mode >> 6 & 7), math.MaxUint32},
		{0x02, 7, ownerID},
		{0x04, groupPermissions, math.MaxUint32},
		{0x10, uint32(mode >> 3 & 7), math.MaxUint32},
		{0x20, uint32(mode & 7), math.MaxUint32},
	} {
		acl = binary.LittleEndian.AppendUint32(acl, entry.tag|entry.permissions<<16)
		acl = binary.LittleEndian.AppendUint32(acl, entry.id)
	}
	return acl
}

func TestArchiveByRootGrantsNoMoreThanTheACL(t *testing.T) {
	data := writeDataDirectoryAsRoot(t)
	for name, test := range map[string]struct {
		attributes                            []string
		groupPermissions, expectedPermissions uint32
	}{
		"read-only group": {[]string{accessACL}, 5, 0},
		"writable group":  {[]string{accessACL}, 7, 7},
		"default ACL":     {[]string{accessACL, defaultACL}, 5, 5},
	} {
		t.Run(name, func(t *testing.T) {
			archive := createArchiveOfRoot(t, 0o750)
			for _, attribute := range test.attributes {
				if err := unix.Setxattr(archive, attribute, encodeACL(0o770, test.groupPermissions), 0); err != nil {
					t.Skipf("needs POSIX ACLs: %v", err)
				}
			}
			_, err := Archive(t.Context(), data, archive)
			require.NoError(t, err)
			require.FileExists(t, filepath.Join(archive, controlTailName))
			require.NoError(t, filepath.Walk(archive, func(path string, info fs.FileInfo, err error) error {
				if err != nil || path == archive {
					return err
				}
				acl := make([]byte, 256)
				length, err := unix.Getxattr(path, accessACL, acl)
				require.NoError(t, err, "%s has mode %s and no ACL", path, info.Mode())
				assert.Equal(t, encodeACL(info.Mode(), test.expectedPermissions), acl[:length], path)
				assert.Equal(t, info.Mode()&0o700>>3, info.Mode()&0o070, path)
				return nil
			}))
		})
	}
}

func TestArchiveByRootKeepsTheMaskOfADefaultACL(t *testing.T) {
	data, archive := writeDataDirectoryAsRoot(t), createArchiveOfRoot(t, 0o750)
	for attribute, mode := range map[string]fs.FileMode{accessACL: 0o770, defaultACL: 0o750} {
		if err := unix.Setxattr(archive, attribute, encodeACL(mode, 7), 0); err != nil {
			t.Skipf("needs POSIX ACLs: %v", err)
		}
	}
	_, err := Archive(t.Context(), data, archive)
	require.NoError(t, err)
	info, err := os.Stat(filepath.Join(archive, controlTailName))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o040), info.Mode()&0o070)
}
