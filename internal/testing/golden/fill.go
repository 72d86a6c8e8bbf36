package golden

import (
	"cmp"
	"fmt"
	"reflect"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// Fill sets the fields behind pointer, also unexported ones. Each value depends only on the names of the fields that
// lead to it, so a new field changes no other. A renamed field keeps its value with the tag `golden:"FormerName"`.
func (s Sample) Fill(pointer any) { s.fillValue(reflect.ValueOf(pointer), "") }

func (s Sample) fillValue(value reflect.Value, path string) {
	hash := xxh3.HashStringSeed(path, uint64(s.index))
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !value.IsNil() {
			s.fillValue(value.Elem(), path)
		}
	case reflect.Struct:
		for index := range value.NumField() {
			field, description := value.Field(index), value.Type().Field(index)
			if field.CanAddr() {
				field = reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
			}
			s.fillValue(field, path+"."+cmp.Or(description.Tag.Get("golden"), description.Name))
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice && value.CanSet() && (s.index == 0 || hash%4 != 0) {
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		}
		for index := range value.Len() {
			s.fillValue(value.Index(index), fmt.Sprint(path, index))
		}
	default:
		if value.Type() == reflect.TypeFor[codec.ClusterVersion]() {
			value.SetUint(uint64(s.Version))
		} else if s.index == 0 || hash%2 == 0 {
			fillScalar(value, hash>>8)
		}
	}
}

// fillScalar sets a value other than zero. A single byte is 1 or 2, which is within the range of each enumeration.
func fillScalar(value reflect.Value, hash uint64) {
	number := hash%250 + 1
	if value.Type().Size() == 1 {
		number = hash%2 + 1
	}
	switch {
	case value.Type() == reflect.TypeFor[time.Duration]():
		value.SetInt(int64(time.Duration(number) * time.Microsecond))
	case value.CanInt():
		value.SetInt(int64(number))
	case value.CanUint():
		value.SetUint(number)
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.String:
		value.SetString(fmt.Sprintf("%x", number))
	}
}
