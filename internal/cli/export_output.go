package cli

import (
	"bytes"
	"errors"
	"io"
	"os"
)

// exportOutput is the destination of an export. Each Write must consist of whole lines.
type exportOutput struct{ writer io.Writer }

// getRegularFile returns nil unless the output is a regular file.
func (o exportOutput) getRegularFile() (file *os.File, size int64) {
	if file, isFile := o.writer.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size()
		}
	}
	return nil, 0
}

func (o exportOutput) isEmptyFile() bool {
	file, size := o.getRegularFile()
	return file != nil && size == 0
}

// Write removes the partial line that a failure leaves at the end of a file, so that its last line has a cursor.
func (o exportOutput) Write(lines []byte) (int, error) {
	count, err := o.writer.Write(lines)
	if err == nil {
		return count, nil
	}
	wholeCount := bytes.LastIndexByte(lines[:count], '\n') + 1
	if file, size := o.getRegularFile(); file != nil && wholeCount < count {
		if offset, seekError := file.Seek(0, io.SeekCurrent); seekError == nil && offset == size {
			return wholeCount, errors.Join(err, file.Truncate(size-int64(count-wholeCount)))
		}
	}
	return count, err
}
