package tidemarkpb

import "google.golang.org/protobuf/reflect/protoreflect"

// Decoders keep the fields that they do not know. No limit counts those, so a node discards them before it stores or forwards a request.

// DiscardUnknownFields removes the unknown fields of message at every depth. No request has a map.
func DiscardUnknownFields(message protoreflect.Message) {
	message.SetUnknown(nil)
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				DiscardUnknownFields(value.List().Get(index).Message())
			}
		default:
			DiscardUnknownFields(value.Message())
		}
		return true
	})
}

// DiscardUnknownFields does what the function of that name does, without the cost of reflection.
func (request *Request) DiscardUnknownFields() {
	request.unknownFields = nil
	if request.Write != nil {
		request.Write.discardUnknownFields()
	}
	if request.Get != nil {
		request.Get.unknownFields = nil
	}
	if session := request.Get.GetSession(); session != nil {
		session.unknownFields = nil
	}
	if session := request.Scan.GetSession(); session != nil {
		session.unknownFields = nil
	}
	if request.MultiGet != nil {
		request.MultiGet.unknownFields = nil
	}
	if request.MultiScan != nil {
		request.MultiScan.unknownFields = nil
		discardUnknownSpanFields(request.MultiScan.Spans...)
	}
	if request.GetRoute != nil {
		request.GetRoute.unknownFields = nil
	}
	if request.Scan != nil {
		request.Scan.unknownFields = nil
		discardUnknownSpanFields(request.Scan.Span)
	}
	if request.GetUsage != nil {
		request.GetUsage.unknownFields = nil
		discardUnknownSpanFields(request.GetUsage.Span)
	}
	if request.GetTimestamp != nil {
		request.GetTimestamp.unknownFields = nil
		discardUnknownSpanFields(request.GetTimestamp.Spans...)
	}
}

func (write *WriteRequest) discardUnknownFields() {
	write.unknownFields = nil
	if write.Id != nil {
		write.Id.unknownFields = nil
	}
	for _, mutation := range write.Mutations {
		if mutation != nil {
			mutation.unknownFields = nil
			if mutation.Computation != nil {
				mutation.Computation.unknownFields = nil
			}
		}
	}
	for _, precondition := range write.Preconditions {
		DiscardUnknownFields(precondition.ProtoReflect())
	}
	discardUnknownSpanFields(write.RangeDeletes...)
	if write.Precondition != nil {
		DiscardUnknownFields(write.Precondition.ProtoReflect())
	}
	if write.Purge != nil {
		DiscardUnknownFields(write.Purge.ProtoReflect())
	}
	if write.Plan != nil {
		DiscardUnknownFields(write.Plan.ProtoReflect())
	}
	if write.SealChange != nil {
		DiscardUnknownFields(write.SealChange.ProtoReflect())
	}
}

func discardUnknownSpanFields(spans ...*Span) {
	for _, span := range spans {
		if span != nil {
			span.unknownFields = nil
		}
	}
}
