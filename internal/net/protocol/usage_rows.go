package protocol

import "cmp"

// CompareUsageRows orders by model and class.
func CompareUsageRows(a, b UsageRow) int {
	return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(a.Class, b.Class))
}
