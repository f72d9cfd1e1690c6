package tidemarkpb

import (
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Standard protobuf libraries refuse a whole message if one string is not UTF-8. The generated
// decoders that the servers use do not check that.

// ValidateText returns an INVALID_ARGUMENT error that names parameter unless text is UTF-8.
func ValidateText(parameter, text string) *Error {
	if utf8.ValidString(text) {
		return nil
	}
	return NewInvalidError("%s is %s, expected UTF-8 text", parameter, quoteKey([]byte(text)))
}

// ValidateStrings is ValidateText for every string in message.
func ValidateStrings(message proto.Message) (failure *Error) {
	visitInvalidStrings(message, func(values protopath.Values, text string) {
		if failure == nil {
			failure = ValidateText(strings.TrimPrefix(values.Path[1:].String(), "."), text)
		}
	})
	return failure
}

// RepairText replaces the bytes of text that are not UTF-8 by U+FFFD.
func RepairText(text string) string { return strings.ToValidUTF8(text, string(utf8.RuneError)) }

// RepairStrings returns message or, if it has strings that are not UTF-8, a copy after RepairText.
func RepairStrings(message proto.Message) proto.Message {
	if ValidateStrings(message) == nil {
		return message
	}
	message = proto.Clone(message)
	visitInvalidStrings(message, func(values protopath.Values, text string) {
		repaired := protoreflect.ValueOfString(RepairText(text))
		switch parent, step := values.Index(-2).Value, values.Index(-1).Step; step.Kind() {
		case protopath.ListIndexStep:
			parent.List().Set(step.ListIndex(), repaired)
		case protopath.MapIndexStep:
			parent.Map().Set(step.MapIndex(), repaired)
		default:
			parent.Message().Set(step.FieldDescriptor(), repaired)
		}
	})
	return message
}

func visitInvalidStrings(message proto.Message, visit func(protopath.Values, string)) {
	_ = protorange.Range(message.ProtoReflect(), func(values protopath.Values) error {
		if text, isString := values.Index(-1).Value.Interface().(string); isString && !utf8.ValidString(text) {
			visit(values, text)
		}
		return nil
	})
}
