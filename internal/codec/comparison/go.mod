module github.com/zorvanne/cutover/internal/codec/comparison

go 1.26.4

replace github.com/zorvanne/cutover => ../../..

require (
	github.com/planetscale/vtprotobuf v0.6.1
	github.com/zorvanne/cutover v0.0.0
	google.golang.org/protobuf v1.36.12
)

require (
	github.com/tidwall/btree v1.8.2 // indirect
	github.com/zeebo/xxh3 v1.2.1 // indirect
	golang.org/x/sys v0.49.0 // indirect
)
