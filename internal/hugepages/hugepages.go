// Package hugepages backs the Go heap with transparent huge pages where the kernel grants them only
// on request. A guard's tables are read at random, and in a virtual machine both TLB misses and page
// faults are expensive (journal/guard-throughput.md).
package hugepages
