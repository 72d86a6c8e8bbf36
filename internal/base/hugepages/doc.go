// Package hugepages puts the Go heap on transparent huge pages.
//
// Linux frees a dead process's memory before it closes its sockets. With 4 KiB pages that takes about 70 ms for
// 400 MB, so its peers learn of a crash only from their timeout. With huge pages it takes 4 ms.
// journal/leader-failure.md has the measurements.
package hugepages
