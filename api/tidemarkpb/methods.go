package tidemarkpb

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
)

// IsReadOnlyMethod reports whether the definition of fullMethod, such as "/tidemark.v1.KeyValue/Get", has the
// idempotency_level NO_SIDE_EFFECTS. It returns false for an unknown method.
func IsReadOnlyMethod(fullMethod string) bool {
	name := protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(fullMethod, "/"), "/", "."))
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	method, isMethod := descriptor.(protoreflect.MethodDescriptor)
	return isMethod && method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
}
