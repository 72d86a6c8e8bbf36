package wal

import (
	"bytes"
	"fmt"
	"path/filepath"
)

const hotSuffix = ".wal"

type hotHeader struct {
	Group  uint32
	Number uint64
	Salt   uint64
	Size   int64 // preallocated bytes; a shorter file was truncated
}

// hotFile describes one hot file.
type hotFile struct {
	hotHeader
	offset    int64  // the end of the last frame
	lastIndex uint64 // the highest index that any of its frames names
}

func formatHotName(number uint64) string {
	return filepath.Join(hotDirectory, fmt.Sprintf("%016d%s", number, hotSuffix))
}

func (f *hotFile) recordFrame(batches []Batch, size int) {
	f.offset += int64(size)
	for _, batch := range batches {
		f.lastIndex = max(f.lastIndex, batch.ResetIndex)
		if len(batch.Entries) > 0 {
			f.lastIndex = max(f.lastIndex, batch.Entries[len(batch.Entries)-1].Index)
		}
	}
}

// hotReplay is the result of reading the hot files up to the first damage.
type hotReplay struct {
	names       []string // all hot files, including those after the damage
	files       []hotFile
	activeIndex int // the last element of files that has a frame
	frameNumber uint64
	log         Log
	state       State
	damage      error
}

// replayHotFiles reads all hot files. A frame is written only after its predecessor is durable,
// so an invalid frame is a torn write if it is the last, and damage if a valid one follows.
func (d directory) replayHotFiles() (*hotReplay, error) {
	names, err := d.listFiles(hotDirectory, hotSuffix)
	if err != nil {
		return nil, err
	}
	replay := &hotReplay{names: names}
	for _, name := range names {
		data, err := d.readAll(name)
		if err == nil {
			if err = replay.replayFile(name, data); err != nil {
				err = fmt.Errorf("%s: %w", d.getPath(name), err)
			}
		}
		if isMissingOrCorrupt(err) {
			replay.damage = err
			break
		} else if err != nil {
			return nil, err
		}
	}
	return replay, nil
}

func (r *hotReplay) replayFile(name string, data []byte) (err error) {
	var file hotFile
	if file.offset, err = decodeHeader(bytes.NewReader(data), magicHot, &file.hotHeader); err != nil {
		return err
	}
	if name != formatHotName(file.Number) || (len(r.files) > 0 && file.Number != r.files[len(r.files)-1].Number+1) {
		return newCorruptionError("file number %d is out of sequence", file.Number)
	}
	for {
		f, size := decodeFrame(data[file.offset:], file.Salt)
		if size == 0 {
			break
		}
		if r.frameNumber != 0 && f.number != r.frameNumber+1 {
			return newCorruptionError("frame %d at offset %d follows frame %d", f.number, file.offset, r.frameNumber)
		}
		for _, batch := range f.batches {
			r.log.ApplyBatch(batch)
		}
		file.recordFrame(f.batches, size)
		r.frameNumber = f.number
		r.state = f.state
		r.activeIndex = len(r.files)
	}
	r.files = append(r.files, file)
	if containsFrame(data[file.offset:], file.Salt) {
		return newCorruptionError("invalid frame at offset %d is followed by a valid one", file.offset)
	}
	if int64(len(data)) < file.Size {
		return newCorruptionError("file has %d bytes, expected at least %d", len(data), file.Size)
	}
	return nil
}
