package wal

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
)

// FormatVersion is the version of every file that this package writes.
const FormatVersion = 1

// Every file starts with a header:
//
//	magic (8 bytes) | version (u32) | length (u32) | JSON fields | CRC-32C of the preceding bytes (u32)
//
// All files but hot ones continue with a body and end with the CRC-32C of the body.
const (
	magicHot        = "FGWALHOT"
	magicSegment    = "FGWALSEG"
	magicSnapshot   = "FGWALSNP"
	magicCheckpoint = "FGWALCHK"
	magicIdentity   = "FGWALIDN"
	magicWatermark  = "FGWALWMK"
	magicMinimumLog = "FGWALMIN"
	magicLost       = "FGWALLST"

	headerPrefixBytes = 16
	maxHeaderBytes    = 1 << 16
	checksumBytes     = 4

	hotDirectory      = "hot"
	sealedDirectory   = "sealed"
	snapshotDirectory = "snapshots"
	damagedDirectory  = "damaged"
	temporarySuffix   = ".tmp"

	// backgroundSyncBytes bounds the dirty data of a background file, and so the time for which
	// its flush can occupy the device ahead of a commit.
	backgroundSyncBytes = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func encodeHeader(magic string, fields any) ([]byte, error) {
	text, err := json.Marshal(fields)
	if err != nil {
		return nil, err
	}
	header := binary.LittleEndian.AppendUint32([]byte(magic), FormatVersion)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(text)))
	header = append(header, text...)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli)), nil
}

// decodeHeader reads a header into fields and returns its size.
func decodeHeader(reader io.Reader, magic string, fields any) (int64, error) {
	header := make([]byte, headerPrefixBytes)
	if _, err := io.ReadFull(reader, header); err != nil {
		return 0, classifyReadError(err)
	}
	length := binary.LittleEndian.Uint32(header[12:])
	if string(header[:8]) != magic || length > maxHeaderBytes {
		return 0, newCorruptionError("header does not start with %q and a valid length", magic)
	}
	header = append(header, make([]byte, length+checksumBytes)...)
	if _, err := io.ReadFull(reader, header[headerPrefixBytes:]); err != nil {
		return 0, classifyReadError(err)
	}
	end := len(header) - checksumBytes
	if crc32.Checksum(header[:end], castagnoli) != binary.LittleEndian.Uint32(header[end:]) {
		return 0, newCorruptionError("header checksum mismatch")
	}
	if version := binary.LittleEndian.Uint32(header[8:]); version != FormatVersion {
		return 0, fmt.Errorf("format version is %d, but this release reads version %d", version, FormatVersion)
	}
	if err := json.Unmarshal(header[headerPrefixBytes:end], fields); err != nil {
		return 0, newCorruptionError("header fields: %w", err)
	}
	return int64(len(header)), nil
}

func classifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newCorruptionError("file is truncated")
	}
	return err
}

// encodeFile writes a header, the output of writeBody (which may be nil) and the body's checksum.
func encodeFile(writer io.Writer, magic string, fields any, writeBody func(io.Writer) error) error {
	header, err := encodeHeader(magic, fields)
	if err != nil {
		return err
	}
	if _, err := writer.Write(header); err != nil {
		return err
	}
	checksum := crc32.New(castagnoli)
	if writeBody != nil {
		if err := writeBody(io.MultiWriter(writer, checksum)); err != nil {
			return err
		}
	}
	return binary.Write(writer, binary.LittleEndian, checksum.Sum32())
}

// decodeFile reads the header into fields and passes the body to readBody, which may be nil. The
// body's checksum is verified afterwards, and a mismatch takes precedence over readBody's error.
func decodeFile(reader io.Reader, size int64, magic string, fields any, readBody func(io.Reader) error) error {
	headerBytes, err := decodeHeader(reader, magic, fields)
	if err != nil {
		return err
	}
	checksum := crc32.New(castagnoli)
	body := io.TeeReader(io.LimitReader(reader, size-headerBytes-checksumBytes), checksum)
	var bodyError error
	if readBody != nil {
		bodyError = readBody(body)
	}
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	var expected uint32
	if err := binary.Read(reader, binary.LittleEndian, &expected); err != nil {
		return classifyReadError(err)
	}
	if checksum.Sum32() != expected {
		return newCorruptionError("body checksum mismatch")
	}
	return bodyError
}

// directory gives access to the files under one path.
type directory struct {
	fileSystem vfs.FS
	path       string
	faults     *Faults
	// inheritsOwner applies atomicfile.InheritOwner to new files and subdirectories. It requires vfs.Default.
	inheritsOwner bool
}

func (d directory) getPath(name string) string { return filepath.Join(d.path, name) }

// readFile calls read with the named file and its size, and adds the path to any error.
func (d directory) readFile(name string, read func(reader io.Reader, size int64) error) error {
	file, err := d.fileSystem.Open(d.getPath(name))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		err = read(file, info.Size())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("%s: %w", d.getPath(name), err)
	}
	return nil
}

func (d directory) readAll(name string) (data []byte, err error) {
	err = d.readFile(name, func(reader io.Reader, size int64) error {
		data = make([]byte, size)
		_, err := io.ReadFull(reader, data)
		return classifyReadError(err)
	})
	return data, err
}

func (d directory) readHeader(name, magic string, fields any) error {
	return d.readFile(name, func(reader io.Reader, _ int64) error {
		_, err := decodeHeader(reader, magic, fields)
		return err
	})
}

func (d directory) readCheckedFile(name, magic string, fields any, readBody func(io.Reader) error) error {
	return d.readFile(name, func(reader io.Reader, size int64) error {
		return decodeFile(bufio.NewReaderSize(reader, int(min(size, 256<<10))), size, magic, fields, readBody)
	})
}

// listFiles returns the sorted names, relative to d, of the files in subdirectory that end in suffix.
func (d directory) listFiles(subdirectory, suffix string) ([]string, error) {
	children, err := d.fileSystem.List(d.getPath(subdirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, child := range children {
		if strings.HasSuffix(child, suffix) {
			names = append(names, filepath.Join(subdirectory, child))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (d directory) syncDirectory(name string) error {
	return atomicfile.SyncDirectory(d.fileSystem, d.getPath(name))
}

// createDirectory durably creates the named subdirectory and its missing parents.
func (d directory) createDirectory(name string) error {
	if _, err := d.fileSystem.Stat(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Join(name, "..")
	if err := d.createDirectory(parent); err != nil {
		return err
	}
	if err := d.fileSystem.MkdirAll(d.getPath(name), 0o700); err != nil {
		return err
	}
	if d.inheritsOwner {
		if err := inheritParentOwner(d.getPath(name)); err != nil {
			return fmt.Errorf("create %s: %w", d.getPath(name), err)
		}
	}
	return d.syncDirectory(parent)
}

// CreateSubdirectory creates the directory at path with the owner of its parent, unless it exists.
func CreateSubdirectory(path string) error {
	if err := os.Mkdir(path, 0o700); errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return inheritParentOwner(path)
}

// inheritParentOwner durably applies atomicfile.InheritOwner to the new directory at path.
func inheritParentOwner(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.InheritOwner(file.Fd(), filepath.Dir(path)), file.Sync(), file.Close())
}

func (d directory) renameFile(oldName, newName string) error {
	if err := d.fileSystem.Rename(d.getPath(oldName), d.getPath(newName)); err != nil {
		return err
	}
	return d.syncDirectory(filepath.Dir(newName))
}

func (d directory) removeFile(name string) error {
	if err := d.fileSystem.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// quarantineFile moves a file to the damaged directory.
func (d directory) quarantineFile(name string) error {
	if err := d.createDirectory(damagedDirectory); err != nil {
		return err
	}
	target := filepath.Join(damagedDirectory, fmt.Sprintf("%s.%d", filepath.Base(name), time.Now().UnixNano()))
	if err := d.renameFile(name, target); err != nil {
		return err
	}
	return d.syncDirectory(filepath.Dir(name))
}

// writeTemporaryFile writes and syncs a uniquely named sibling of name, and returns its name.
func (d directory) writeTemporaryFile(ctx context.Context, name string, write func(io.Writer) error) (string, error) {
	temporary := fmt.Sprintf("%s.%016x%s", name, generateRandomID(), temporarySuffix)
	file, err := d.fileSystem.Create(d.getPath(temporary), vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	writer := bufio.NewWriterSize(&pacedWriter{ctx: ctx, file: file, faults: d.faults}, 64<<10)
	if err = write(writer); err == nil && d.inheritsOwner {
		err = atomicfile.InheritOwner(file.Fd(), d.path)
	}
	if err == nil {
		err = errors.Join(writer.Flush(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(fmt.Errorf("write %s: %w", d.getPath(name), err), d.removeFile(temporary))
	}
	return temporary, nil
}

// writeFile replaces the named file atomically and durably.
func (d directory) writeFile(ctx context.Context, name string, write func(io.Writer) error) error {
	temporary, err := d.writeTemporaryFile(ctx, name, write)
	if err != nil {
		return err
	}
	if err := d.renameFile(temporary, name); err != nil {
		return errors.Join(err, d.removeFile(temporary))
	}
	return nil
}

func (d directory) writeCheckedFile(
	ctx context.Context,
	name, magic string,
	fields any,
	writeBody func(io.Writer) error,
) error {
	return d.writeFile(ctx, name, func(writer io.Writer) error { return encodeFile(writer, magic, fields, writeBody) })
}

// pacedWriter syncs after every backgroundSyncBytes, so that it runs at the device's pace.
type pacedWriter struct {
	ctx        context.Context
	file       vfs.File
	faults     *Faults
	dirtyBytes int
	buffer     []byte // vfs.File.Write may modify its argument, which an io.Writer must not
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) {
		if err := errors.Join(w.faults.injectFault(w.ctx), w.ctx.Err()); err != nil {
			return written, err
		}
		w.buffer = append(w.buffer[:0], data[written:min(len(data), written+backgroundSyncBytes-w.dirtyBytes)]...)
		count, err := w.file.Write(w.buffer)
		written += count
		w.dirtyBytes += count
		if err == nil && w.dirtyBytes == backgroundSyncBytes {
			w.dirtyBytes, err = 0, w.file.SyncData()
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// isMissingOrCorrupt distinguishes lost data from a failure to access it.
func isMissingOrCorrupt(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}
