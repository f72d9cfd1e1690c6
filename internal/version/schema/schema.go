// Package schema finds the fields of an encoded protobuf message that a cluster version lacks. Decoders ignore unknown
// fields, so replicas of two releases would otherwise apply one entry differently.
package schema

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wilvane/tidemark/internal/version"
)

// undeclared is the gate of a number that no field has.
const undeclared version.Gate = math.MaxUint32

// Schema has the gates of a message's fields, at every depth. It is immutable.
type Schema struct {
	descriptor protoreflect.MessageDescriptor
	// fields is indexed by field number.
	fields []field
}

type field struct {
	gate version.Gate
	// At most one of these is set.
	message *Schema
	enum    *enum
}

type enum struct {
	descriptor protoreflect.EnumDescriptor
	gates      map[protoreflect.EnumNumber]version.Gate
}

// New returns the schema of descriptor. A field or enum value whose full name is not in gates exists at every version.
func New(descriptor protoreflect.MessageDescriptor, gates map[string]version.Gate) *Schema {
	return compileMessage(descriptor, gates, map[protoreflect.FullName]*Schema{})
}

func compileMessage(descriptor protoreflect.MessageDescriptor, gates map[string]version.Gate,
	compiled map[protoreflect.FullName]*Schema) *Schema {
	if schema := compiled[descriptor.FullName()]; schema != nil {
		return schema
	}
	schema := &Schema{descriptor: descriptor}
	compiled[descriptor.FullName()] = schema
	for index := range descriptor.Fields().Len() {
		declared := descriptor.Fields().Get(index)
		added := field{gate: gates[string(declared.FullName())]}
		if declared.Message() != nil {
			added.message = compileMessage(declared.Message(), gates, compiled)
		} else if declared.Enum() != nil {
			added.enum = compileEnum(declared.Enum(), gates)
		}
		for len(schema.fields) <= int(declared.Number()) {
			schema.fields = append(schema.fields, field{gate: undeclared})
		}
		schema.fields[declared.Number()] = added
	}
	return schema
}

func compileEnum(descriptor protoreflect.EnumDescriptor, gates map[string]version.Gate) *enum {
	compiled := &enum{descriptor, map[protoreflect.EnumNumber]version.Gate{}}
	for index := range descriptor.Values().Len() {
		value := descriptor.Values().Get(index)
		compiled.gates[value.Number()] = gates[string(value.FullName())]
	}
	return compiled
}

// CheckFields fails if encoded has a field or enum value that is unknown, or whose gate is above clusterVersion.
// It accepts reserved numbers, which earlier releases have stored. It allocates only for an error.
func (schema *Schema) CheckFields(encoded []byte, clusterVersion uint32) error {
	for len(encoded) > 0 {
		number, value, size := consumeField(encoded)
		if size < 0 {
			return fmt.Errorf("decode %s: %w", schema.descriptor.FullName(), protowire.ParseError(size))
		}
		encoded = encoded[size:]
		var err error
		switch {
		case int(number) >= len(schema.fields) || !schema.fields[number].gate.IsEnabled(clusterVersion):
			err = schema.checkDisabledField(number, clusterVersion)
		case schema.fields[number].message != nil:
			err = schema.fields[number].message.CheckFields(value, clusterVersion)
		case schema.fields[number].enum != nil:
			err = schema.fields[number].enum.checkValues(value, clusterVersion)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// consumeField returns the first field's value without its length. A negative size is an error code of protowire.
func consumeField(encoded []byte) (number protowire.Number, value []byte, size int) {
	number, wireType, tagSize := protowire.ConsumeTag(encoded)
	if tagSize < 0 {
		return 0, nil, tagSize
	}
	encoded = encoded[tagSize:]
	if wireType == protowire.BytesType {
		value, size = protowire.ConsumeBytes(encoded)
	} else {
		size = protowire.ConsumeFieldValue(number, wireType, encoded)
		value = encoded[:max(size, 0)]
	}
	if size < 0 {
		return 0, nil, size
	}
	return number, value, tagSize + size
}

// checkDisabledField fails unless number is reserved.
func (schema *Schema) checkDisabledField(number protowire.Number, clusterVersion uint32) error {
	if declared := schema.descriptor.Fields().ByNumber(number); declared != nil {
		return newGateError(declared, schema.fields[number].gate, clusterVersion)
	}
	if schema.descriptor.ReservedRanges().Has(number) {
		return nil
	}
	return fmt.Errorf("%s has the unknown field %d, which needs a newer binary", schema.descriptor.FullName(), number)
}

// checkValues takes one varint, or a packed list of them.
func (enum *enum) checkValues(encoded []byte, clusterVersion uint32) error {
	for len(encoded) > 0 {
		value, size := protowire.ConsumeVarint(encoded)
		if size < 0 {
			return fmt.Errorf("decode %s: %w", enum.descriptor.FullName(), protowire.ParseError(size))
		}
		encoded = encoded[size:]
		number := protoreflect.EnumNumber(value)
		gate, isDeclared := enum.gates[number]
		if !isDeclared && !enum.descriptor.ReservedRanges().Has(number) {
			return fmt.Errorf("%s has the unknown value %d, which needs a newer binary", enum.descriptor.FullName(), number)
		}
		if !gate.IsEnabled(clusterVersion) {
			return newGateError(enum.descriptor.Values().ByNumber(number), gate, clusterVersion)
		}
	}
	return nil
}

func newGateError(declared protoreflect.Descriptor, gate version.Gate, clusterVersion uint32) error {
	return fmt.Errorf("%s needs cluster version %d, actual %d", declared.FullName(), gate, clusterVersion)
}
