# One reflective codec for both versions

## Problem

v1 and v2 must share no byte format, on the wire or on disk, but they carry the same few dozen Go structs. The codec is on
every hot path: the full load needs about 500,000 messages a second on one machine.

The first design compiled a plan for each type (field offsets and kinds, walked with `unsafe.Add`) and took declaration order as the
schema. It was chosen without building an alternative. A review of v0.1.0 then found that it could not evolve:

- Swapping two fields of `state.Command` passed every test. The schema test reached only the exported types of two interfaces.
- v2 had a presence bitmap and no tags, so an unknown field was an error: a new field in the log stopped every older replica.
- v1 skipped the field instead, so an older replica applied another command than its peers. That is [feature-versions.md](feature-versions.md).

## Generated protobuf or the reflective codec

Commit f1cbdba holds the comparison (`internal/codec/comparison`), and 97ef758 removes it. It generates a `.proto` file from the
domain structs, with the same field numbers, and the conversions in both directions. The conversions allocate the elements of a
slice in one block and skip zero structs. The generators are protoc-gen-go 1.36.12 and vtprotobuf 0.6.1, the latter with
`unmarshal_unsafe`, which aliases the input as our codec does. Each variant must pass a round trip first. Protobuf's sizes equal v1's.

A **bare** variant omits the conversion: it is what we would get if the generated types were the domain types.

Each cell is µs to encode into a reused buffer and decode into a new value: the median of three rounds, the range, and the allocations.
32-core AMD EPYC VM, `GOMAXPROCS=4`, load average 19 to 26 from other work, 2.0% of CPU time stolen. Single messages have a 128-byte
value. The batch has 24 changes and the chunk 2,200 keys (1 MiB), with values of 128, 512 and 2,048 bytes in the main job's proportions.

| message | v1 | v2 | protoc-gen-go | vtprotobuf | protoc-gen-go, bare | vtprotobuf, bare |
|---|---|---|---|---|---|---|
| put request | 1.01 (0.98-1.47); 3 | 1.13 (0.88-1.33); 3 | 3.85 (2.53-4.52); 13 | 2.08 (1.58-3.60); 10 | 2.26 (1.94-2.31); 7 | 1.22 (0.81-1.41); 4 |
| put response | 0.43 (0.36-0.46); 2 | 0.41 (0.40-0.42); 2 | 1.26 (1.20-1.26); 8 | 0.89 (0.89-1.87); 8 | 0.80 (0.78-1.18); 3 | 0.38 (0.38-0.44); 3 |
| get response | 0.93 (0.84-0.94); 3 | 0.81 (0.80-1.07); 3 | 2.84 (2.46-2.96); 15 | 1.78 (1.44-1.81); 13 | 1.72 (1.38-1.80); 7 | 0.87 (0.63-0.88); 5 |
| log command | 1.37 (1.20-1.59); 4 | 1.20 (1.16-1.58); 4 | 4.08 (3.43-4.12); 16 | 2.31 (1.56-2.56); 13 | 2.51 (2.34-2.97); 8 | 0.98 (0.79-1.00); 5 |
| watch update | 1.05 (1.00-1.08); 3 | 1.04 (0.87-1.08); 3 | 3.17 (2.77-3.33); 17 | 1.82 (1.74-2.13); 15 | 1.71 (1.69-2.32); 8 | 0.79 (0.78-0.91); 6 |
| change batch | 43 (37-58); 98 | 37 (35-47); 98 | 146 (142-191); 612 | 98 (91-125); 564 | 108 (102-109); 295 | 48 (45-57); 247 |
| seed chunk | 822 (801-852); 2 | 589 (582-697); 2 | 2,700 (2,443-2,996); 6624 | 1,260 (1,163-3,708); 2223 | 2,718 (2,428-4,175); 6617 | 731 (674-1,071); 2216 |

| against v1 | time | why |
|---|---|---|
| protoc-gen-go | 2.9 to 3.8 times | It is table-driven too, copies every byte slice, and allocates each nested message. |
| vtprotobuf | 1.5 to 2.3 times | The conversion builds a second tree of pointers in each direction. |
| protoc-gen-go, bare | 1.6 to 3.3 times | |
| vtprotobuf, bare | 0.7 to 1.2 times | It encodes two to three times as fast, but its pointer fields cost more to decode. |

So the gain does not come from a faster loop: straight-line generated code is the faster encoder. It comes from decoding
straight into structs that hold their parts by value.

**What that is worth.** CPU profiles of 42 s of `zorvanne-short.yaml` at `--scale 0.1`, from the first step on (one run, 2.1% stolen, load
average 26 to 36; its invariants passed, and it missed the latency limits with a longest write of 143 ms). One source node gave no profile.

| processes | CPU in the profiles | in `internal/codec`, with its allocations | encode | decode |
|---|---|---|---|---|
| 4 source nodes | 80.5 s | 8.2% | 3.8% | 4.3% |
| 5 target nodes | 118.7 s | 7.3% | 2.8% | 4.3% |
| 2 bridges | 28.5 s | 9.8% | 3.6% | 6.2% |
| 8 load generators | 71.5 s | 6.2% | 2.4% | 3.8% |

An earlier profile at the planned load put encoding at 5% of a node. With 5 to 8%, vtprotobuf would add about 5 to 8% to the servers' CPU, and
protoc-gen-go 10 to 17%, before the collector's work on three to six times the allocations. These are extrapolations: no whole run used
generated code. An ideal codec that cost nothing would save no more than 8%, so there is little to win in the other direction.

**Decision: keep the reflective codec.** The only variant that ties with it needs generated types as the public `kv` API. That would break
every program that uses the library, and turn revisions, epochs and ids into plain integers. It would also leave v2 without an encoding.
The price is about 950 lines that use `unsafe`, against 20,000 generated ones and two tools in the build.

## Explicit numbers

Every encoded field has a tag, `field:"3"`. A script gave each its old position, so no stored byte changed. A missing or repeated
number panics when the plan is compiled.

The schema test now type-checks the module's source instead of walking from known roots, because the stored structs of `disk`,
`consensus` and `checkpoint` are unexported, and a list of roots is what missed `state.Command`. It also records enumeration constants:
inserting one into an `iota` block changes stored meaning just as a swap does. It accepts an unrecorded addition, so that
work in parallel does not conflict in one file. The cost is that a field is protected only after `-update`.

## A v2 that skips unknown fields

| option | outcome |
|---|---|
| Keep the bitmap, and prefix each struct with its length | Not built. It skips only fields after the last known one, so no field could ever be removed. It also needs v1's moving of long values. |
| Keep the bitmap, and add two type bits for each field | Not built. It is a tag in another place, with a second pass. |
| Protobuf's wire format | Ruled out: the versions must stay incompatible. |
| One-byte tags with four types, and a terminator | Chosen (74dcb4a). One pass, and any field can be skipped. Field numbers end at 63. |

The cost, from three alternating runs of `BenchmarkCodec` on the same busy machine. Encoding times overlap; decoding a put takes about 50 ns more.

| message | encoding | bytes | encode | decode |
|---|---|---|---|---|
| put request | bitmap | 335 | 237, 230, 175 ns | 328, 338, 277 ns |
| | tagged | 346 | 258, 157, 185 ns | 382, 380, 367 ns |
| 100 changes | bitmap | 35,403 | 25, 35, 28 µs | 77, 73, 81 µs |
| | tagged | 37,207 | 38, 27, 31 µs | 82, 84, 79 µs |

**Old records.** Rewriting a v2.1 directory when it is opened would fail twice: log entries and chunks are opaque
bytes at the layer that opens the directory, and Raft sends them to other nodes as they are. So each record must name its own
encoding. The old ones had no version byte, but every outermost stored struct had at most 7 fields, so their first byte is below
`0x80`. New ones start with `0xf7`, which is also an invalid protobuf tag. The old reader stays (`v2_bitmap.go`); the old writer is gone.

## Details that mattered

- **One pass.** v1 reserves one byte for a nested length and moves the value if the length needs more. v2 ends a struct with a zero byte, so it needs no length.
- **Large values.** A copy cannot be preempted, and a garbage collection that waits for one stalls the process: 272 ms in one
  run with a 256 MiB response. v1 now moves 256 KiB at a time. A caller that encodes tens of MiB should presize the buffer.
- **Allocation bound.** The obvious check, that a slice's count is at most the remaining bytes, is not enough: 512 nested
  slices can each claim the same remaining bytes. One budget for each call (4 MiB plus 128 times the input) covers nesting and
  large element types. A message made of megabytes of zero structs, each over 128 bytes, would be refused although it is valid.
- **Depth.** etcd allows 128 nested transactions and each takes two structs, so a limit of 100 would refuse valid requests. It is 512.
- **Unsupported types panic** when the plan is compiled. That includes `time.Time`, which has no exported fields and would
  otherwise encode as nothing.

## The first measurements, with the bitmap encoding of v2

`go test ./internal/codec -run '^$' -bench Codec`, two runs, on a 32-core AMD EPYC VM whose load average was about 150, so
the times are pessimistic. Keys have 40 bytes and values 256. Encoding allocates nothing; decoded byte slices alias the input.

| message | format | bytes | encode | decode | allocations to decode |
|---|---|---|---|---|---|
| put request | v1 | 346 | 237, 331 ns | 623, 527 ns | 2 |
| | v2 | 335 | 276, 269 ns | 606, 490 ns | 2 |
| update with one event | v1 | 328 | 280, 191 ns | 752, 734 ns | 2 |
| | v2 | 318 | 221, 167 ns | 690, 535 ns | 2 |
| 100 changes | v1 | 37,502 | 55, 22 us | 159, 168 us | 401 |
| | v2 | 35,303 | 29, 24 us | 117, 137 us | 401 |
| 1,000 changes | v1 | 375,002 | 253, 568 us | 1,784, 1,697 us | 4,001 |
| | v2 | 353,004 | 376, 281 us | 1,130, 1,221 us | 4,001 |

Encoding and decoding 500,000 small messages a second therefore takes at most about half a core. v2 saves only 3 to 6% of
the bytes, because keys and values dominate.
