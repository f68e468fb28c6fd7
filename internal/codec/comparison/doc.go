// Package comparison measures generated protobuf code against package codec. It is a module of its own, so the product
// does not depend on the generators. Regenerating needs protoc, protoc-gen-go and protoc-gen-go-vtproto in PATH.
package comparison

//go:generate go run ./generate
//go:generate protoc -I pb --go_out=paths=source_relative:pb --go-vtproto_out=paths=source_relative,features=marshal+size+unmarshal_unsafe:pb messages.proto
